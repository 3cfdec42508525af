// One Derecho replica. The first of each shard also makes the shard's records, and prints
// "TICK LAG_NS" for each picture once all members have persisted it and it has been read back.
//
//   derecho_node MEMBERS SENSORS BATCH_TICKS TICKS START_NS

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <iostream>
#include <random>
#include <thread>
#include <vector>

#include <derecho/core/bytes_object.hpp>
#include <derecho/core/derecho.hpp>

namespace {

using Clock = std::chrono::steady_clock;
using derecho::Bytes;

constexpr std::size_t copies = 3;
constexpr std::int64_t ticks_per_picture = 10;
// The log is a ring. Trimming lets it reuse its pages, which spares Derecho the page faults.
constexpr std::int64_t retained_ticks = 200;
constexpr std::int64_t ticks_per_trim = 20;

struct [[gnu::packed]] Record {
  std::uint32_t sensor;
  std::int64_t tick;
  std::uint16_t flags;
  float channels[6];
};
static_assert(sizeof(Record) == 38);

struct Load {
  std::size_t members;
  std::int64_t sensors;
  std::int64_t batch_ticks;
  std::int64_t ticks;
  Clock::time_point start;

  [[nodiscard]] Clock::time_point instant(std::int64_t tick) const {
    return start + std::chrono::milliseconds(tick);
  }
};

// Derecho builds the replicated object itself, so what it shares with the reader is global.
Load load;
std::vector<std::atomic<persistent::version_t>> version_of_batch;
std::atomic<persistent::version_t> persisted_everywhere{persistent::INVALID_VERSION};
std::atomic<persistent::Persistent<Bytes>*> appended_log;
std::atomic<std::int64_t> last_appended;

}  // namespace

// Each version of the object is one batch, as in Derecho's own persistence benchmarks.
class Shard : public mutils::ByteRepresentable,
              public derecho::PersistsFields,
              public derecho::GroupReference {
 public:
  explicit Shard(persistent::PersistentRegistry* registry) : log(registry) {}
  explicit Shard(persistent::Persistent<Bytes>& other) : log(std::move(other)) {}

  void append(const std::int64_t& number, const Bytes& batch);

  persistent::Persistent<Bytes> log;

  REGISTER_RPC_FUNCTIONS(Shard, ORDERED_TARGETS(append));
  DEFAULT_SERIALIZATION_SUPPORT(Shard, log);
};

void Shard::append(const std::int64_t& number, const Bytes& batch) {
  *log = batch;
  version_of_batch.at(number) = std::get<0>(group->get_subgroup<Shard>().get_current_version());
  appended_log = &log;
  last_appended = number;
}

namespace {

// Nodes 3n to 3n + 2 are shard n. It starts with all three and carries on with two.
// Only the first sends, because idle senders slow a shard.
derecho::subgroup_allocation_map_t lay_out(const std::vector<std::type_index>& types,
                                           const std::unique_ptr<derecho::View>& previous,
                                           derecho::View& view) {
  derecho::subgroup_shard_layout_t layout(1);
  for (std::size_t first = 0; first < load.members; first += copies) {
    std::vector<derecho::node_id_t> members;
    for (derecho::node_id_t node = first; node < first + copies; ++node) {
      if (view.rank_of(node) >= 0) members.push_back(node);
    }
    if (members.size() < (previous ? copies - 1 : copies)) {
      throw derecho::subgroup_provisioning_exception();
    }
    std::vector<int> sends(members.size());
    sends[0] = 1;
    layout[0].push_back(view.make_subview(members, derecho::Mode::ORDERED, sends));
  }
  view.next_unassigned_rank = view.num_members;
  return {{types.at(0), layout}};
}

// Only the persistence thread may do this: trim and persist take two locks in opposite orders.
void trim_log(derecho::subgroup_id_t /*subgroup*/, persistent::version_t /*persisted*/) {
  static std::int64_t trimmed = 0;
  const std::int64_t expired = last_appended - retained_ticks / load.batch_ticks;
  if ((expired - trimmed) * load.batch_ticks < ticks_per_trim) return;
  appended_log.load()->trim(version_of_batch[expired].load());
  trimmed = expired;
}

// Derecho never looks inside a batch, so one draw of noise serves for all of them.
std::vector<Record> noisy_batch() {
  std::mt19937 random(std::random_device{}());
  std::normal_distribution<float> noise(230.0F, 1.0F);
  std::vector<Record> batch(load.sensors * load.batch_ticks);
  for (std::size_t i = 0; i < batch.size(); ++i) {
    batch[i].sensor = i % load.sensors;
    for (int channel = 0; channel < 6; ++channel) batch[i].channels[channel] = noise(random);
  }
  return batch;
}

void set_ticks(Record* records, std::int64_t tick) {
  std::for_each_n(records, load.sensors, [tick](Record& record) { record.tick = tick; });
}

void write_batches(derecho::Replicated<Shard>& shard, std::vector<Record> batch) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(batch.data());
  const std::size_t size = batch.size() * sizeof(Record);
  for (std::int64_t number = 0; number * load.batch_ticks < load.ticks; ++number) {
    const std::int64_t first = number * load.batch_ticks;
    for (std::int64_t i = 0; i < load.batch_ticks; ++i) {
      set_ticks(&batch[i * load.sensors], first + i);
    }
    const Bytes message(bytes, size);
    std::this_thread::sleep_until(load.instant(first + load.batch_ticks - 1));
    shard.ordered_send<RPC_NAME(append)>(number, message);
  }
}

persistent::version_t await_persisted(std::int64_t number) {
  for (auto seen = persisted_everywhere.load();; seen = persisted_everywhere.load()) {
    const persistent::version_t version = version_of_batch.at(number);
    if (version != persistent::INVALID_VERSION && version <= seen) return version;
    persisted_everywhere.wait(seen);
  }
}

void read_pictures(derecho::Replicated<Shard>& shard, std::vector<Record> expected) {
  std::vector<Record> picture(load.sensors);
  const std::size_t size = picture.size() * sizeof(Record);
  for (std::int64_t tick = 0; tick < load.ticks; tick += ticks_per_picture) {
    const std::int64_t place = tick % load.batch_ticks;
    shard.get_ref().log.get(await_persisted(tick / load.batch_ticks), [&](const Bytes& batch) {
      std::memcpy(picture.data(), batch.get() + place * size, size);
    });
    const std::chrono::nanoseconds lag = Clock::now() - load.instant(tick);
    set_ticks(&expected[place * load.sensors], tick);
    // A wrong picture is not printed, so it counts as missing.
    if (std::memcmp(picture.data(), &expected[place * load.sensors], size) == 0) {
      std::cout << tick << ' ' << lag.count() << std::endl;
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 6) {
    std::cerr << "usage: derecho_node MEMBERS SENSORS BATCH_TICKS TICKS START_NS\n";
    return 2;
  }
  load = {std::stoul(argv[1]), std::stol(argv[2]), std::stol(argv[3]), std::stol(argv[4]),
          Clock::time_point(std::chrono::nanoseconds(std::stol(argv[5])))};
  version_of_batch = decltype(version_of_batch)(load.ticks / load.batch_ticks + 1);
  for (auto& version : version_of_batch) version = persistent::INVALID_VERSION;
  const std::vector<Record> batch = noisy_batch();

  derecho::Conf::initialize(1, argv);
  derecho::UserMessageCallbacks callbacks;
  callbacks.local_persistence_callback = trim_log;
  callbacks.global_persistence_callback = [](derecho::subgroup_id_t,
                                             persistent::version_t version) {
    persisted_everywhere = version;
    persisted_everywhere.notify_one();
  };
  derecho::Group<Shard> group(callbacks, derecho::SubgroupInfo(lay_out), {}, {},
                              [](persistent::PersistentRegistry* registry, derecho::subgroup_id_t) {
                                return std::make_unique<Shard>(registry);
                              });
  if (group.get_my_id() % copies == 0) {
    const std::jthread writer(write_batches, std::ref(group.get_subgroup<Shard>()), batch);
    read_pictures(group.get_subgroup<Shard>(), batch);
  }
  // Leaving would start a view change under the other shards. The runner ends every node.
  pause();
}
