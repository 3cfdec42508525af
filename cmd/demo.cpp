// A short tour on a small real cluster, through the same classes that any program would use.
#include <fmt/ranges.h>

#include "admin/admin.h"
#include "base/bytes.h"
#include "bench/load/simulation.h"
#include "bench/run/machine.h"
#include "bench/run/schedule.h"
#include "command.h"
#include "freezeframe/reader.h"
#include "runtime/cluster/local_cluster.h"
#include "text/table.h"
#include "text/time_text.h"
#include "wire/records_encoding.h"

namespace freezeframe::demo_command {
namespace {

constexpr std::uint32_t group_count = 2;
constexpr std::size_t rows_shown = 4;
constexpr unsigned paused_position = 1;

bench::Scenario demo_scenario() {
  bench::Scenario scenario{.warmup = 0s, .duration = 1min};
  scenario.cluster = {.groups = group_count, .gateways = 1, .retention = 20s};
  scenario.sensors.front().count = 200;
  return scenario;
}

template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  fmt::print("{}\n", fmt::format(format, std::forward<Args>(args)...));
  std::fflush(stdout);
}

std::uint64_t fingerprint(const Picture& picture) {
  Bytes bytes;
  encode_records(*picture.records, bytes);
  return checksum(bytes);
}

class Tour {
 public:
  Tour(const ClusterFile& cluster, const bench::Interruptions& interruptions)
      : cluster_(cluster), interruptions_(interruptions) {}

  Result<> run() {
    TRY(start());
    TRY(watch(2));
    const Picture first = TRY(show_a_picture());

    const GroupId group = reader_->dataset()->groups.back();
    const NodeId node = admin_->cached()->find(group)->roster[paused_position];
    const std::optional<int> process = local_process_of(cluster_, node);
    if (!process) return fail(ErrorCode::failed, "node {} has ended", raw(node));
    say("\n4. Pausing node {} with SIGSTOP. Its group drops it, and answers go on.", raw(node));
    ::kill(*process, SIGSTOP);
    TRY(watch(4));
    show_members(group);
    TRY(read_again(first, {}, "read again"));

    say("\n5. Resuming node {}. It catches up and rejoins.", raw(node));
    ::kill(*process, SIGCONT);
    TRY(watch(4));
    show_members(group);
    TRY(read_again(first, {.replica = paused_position}, "from the node that was paused"));
    return simulation_->finish();
  }

 private:
  Result<> start() {
    const bench::Scenario scenario = demo_scenario();
    admin_ = TRY(Admin::connect(cluster_.path));
    TRY(admin_->bootstrap(group_count));
    say("\n2. Streaming {} simulated sensors at 1,000 records a second each, and asking for a\n"
        "   picture of them all about 100 times a second.",
        scenario.sensors.front().count);
    simulation_ = TRY(bench::Simulation::start(scenario, cluster_.path, "live"));
    reader_ = TRY(Reader::connect(cluster_.path));
    return interruptions_.sleep(simulation_->origin() - wall_now());
  }

  Result<> watch(int seconds) {
    for (; seconds > 0; --seconds) {
      bench::Histogram lag;
      for (const Instant end = wall_now() + 1s; wall_now() < end;) {
        const Instant at = wall_now();
        TRY(reader_->at(at, {.wait = 10s}));
        lag.add(wall_now() - at);
        TRY(interruptions_.sleep(at + 10ms - wall_now()));
      }
      const bench::Simulation::Totals totals = TRY(simulation_->totals());
      say("   {:>8} records saved, {} rejected; answer lag: median {}, worst {}", totals.saved,
          totals.rejected, describe_duration(lag.quantile(0.5)), describe_duration(lag.max));
    }
    return {};
  }

  Result<Picture> show_a_picture() {
    Picture picture = TRY(reader_->at(wall_now(), {.wait = 10s}));
    say("\n3. The picture at {}, whole {} after that instant:\n", format_instant(picture.at),
        describe_duration(wall_now() - picture.at));
    const Records& records = *picture.records;
    const std::shared_ptr<const Dataset> dataset = reader_->dataset();
    Table table({"   sensor", "age", "va", "vb", "vc", "ia", "ib", "ic"});
    for (std::size_t row = 0; row < std::min(rows_shown, records.size()); ++row) {
      std::vector<std::string> cells{"   " + dataset->find(records.sensor[row])->name,
                                     describe_duration(picture.at - records.stamp[row])};
      for (ByteSpan left = records.values_of(row); !left.empty();
           left = left.subspan(sizeof(float))) {
        cells.push_back(fmt::format("{:.1f}", load<float>(left.data())));
      }
      table.add(std::move(cells));
    }
    say("{}   ... {} sensors in all; checksum {:016x}", table.take(), records.size(),
        fingerprint(picture));
    return picture;
  }

  void show_members(GroupId group) {
    View latest;
    ClusterStatus status = admin_->status(200ms);
    for (const auto& [node, replica] : status[group]) latest = std::max(latest, replica.view);
    std::vector<std::uint32_t> members;
    for (const NodeId member : latest.members) members.push_back(raw(member));
    say("   The members of group {} are now nodes {}.", raw(group), fmt::join(members, ", "));
  }

  Result<> read_again(const Picture& first, ReadOptions options, std::string_view how) {
    options.wait = 10s;
    const std::uint64_t again = fingerprint(TRY(reader_->at(first.at, options)));
    if (again != fingerprint(first)) return fail(ErrorCode::mismatch, "the picture has changed");
    say("   The first picture, {}, is unchanged: checksum {:016x}.", how, again);
    return {};
  }

  const ClusterFile& cluster_;
  const bench::Interruptions& interruptions_;
  std::unique_ptr<Admin> admin_;
  std::unique_ptr<bench::Simulation> simulation_;
  std::unique_ptr<Reader> reader_;
};

Result<> run() {
  const bench::Interruptions interruptions;
  const auto scratch = TRY(bench::Scratch::create({}, demo_scenario()));
  say("1. Starting {} storage nodes, each a process of its own, in {} groups of three, in\n   {}.",
      3 * group_count, group_count, scratch->path().string());
  const ClusterFile cluster = TRY(plan_local_cluster(
      scratch->path(), {.nodes = 3 * group_count, .host = private_loopback_host()}));
  TRY(start_local_nodes(cluster, Lifetime::with_parent));
  Result<> toured = Tour(cluster, interruptions).run();
  stop_local_nodes(cluster);
  if (!toured) return toured;
  say(R"(
The cluster is gone. To try one of your own:

  export PATH=$PWD/build:$PATH FREEZEFRAME_CLUSTER=/tmp/grid/cluster.toml
  freezeframe local up --dir /tmp/grid
  freezeframe simulate --seconds 5
  freezeframe at now-2s
  freezeframe local down --dir /tmp/grid

To see what this machine holds, with every answer checked:  freezeframe bench)");
  return {};
}

const Command command(Section::start, "demo", "Take a 15-second tour on a small real cluster",
                      "freezeframe demo", [](CLI::App& /*app*/) -> Action { return run; });

}  // namespace
}  // namespace freezeframe::demo_command
