// The input is a list of harms to a real spool, of a run that was killed or stopped. Whatever they
// are, no record is made up, and each that is not recovered is counted or in the reported span.
#include "base/check.h"
#include "gateway/gateway_core.h"
#include "harm.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"
#include "world/world.h"

using namespace freezeframe;
using namespace freezeframe::gateway;

namespace {

constexpr std::uint64_t records = 24;
constexpr Duration period = 100ms;

Now after(Duration span) { return {sim::start_of_run + span, Uptime{1h + span}}; }

// A gateway's surroundings, with every node down.
struct Site final : Network {
  void send(Peer /*to*/, const Message& /*message*/) override {}

  Setup setup() {
    return {.options{.slot = "north", .spool_bytes = 16 << 10},
            .spool_disk = &disk,
            .workers = &workers};
  }

  static CatalogPtr catalog() {
    Catalog catalog;
    Dataset& dataset = catalog.datasets["live"];
    dataset.name = "live";
    for (const std::uint32_t id : {0, 1}) {
      catalog.groups[GroupId{id}] = {GroupId{id}, "live", Group::State::ready, {NodeId{0}}};
      dataset.sensors.push_back({.id = SensorId{id},
                                 .name = std::to_string(id),
                                 .schema = std::make_shared<Schema>(Schema{{}, {Field{}}}),
                                 .group = GroupId{id}});
    }
    return std::make_shared<Catalog>(std::move(catalog));
  }

  MemoryDisk disk;
  ManualWorkers workers;
};

Files files_of_a_run(bool killed) {
  Site site;
  Core core(site, site.setup(), Site::catalog(), after(0s));
  CHECK(core.adopt(std::array{SensorId{0}, SensorId{1}}, after(0s)), "adopts");
  for (std::uint64_t seq = 0; seq < records + 10; ++seq) {
    const Now now = after(period * seq);
    const Bytes values = serialize(seq);
    const Offer offer{{static_cast<SensorId>(seq % 2), 1, seq},
                      SensorTime{now.wall.time_since_epoch()},
                      0,
                      values};
    if (seq < records) core.offer({&offer, 1}, now);
    if (seq == records && !killed) core.spool_all();
    do {
      core.on_turn(now);
    } while (site.workers.run_all());
  }
  CHECK(killed || core.spooled_all(), "the stop is clean");
  return site.disk.files();
}

std::set<std::uint64_t> read_back(Spool& spool, ManualWorkers& workers) {
  std::set<std::uint64_t> read;
  for (auto& [group, remains] : spool.take_remains()) {
    for (Parcel& parcel : remains.parcels) {
      while (!spool.read(parcel)) CHECK(workers.run_all(), "a read ends");
      parcel.records->for_each([&](const Offer& offer, Instant base, std::uint32_t /*layout*/) {
        const std::uint64_t seq = offer.key.seq;
        CHECK(seq < records && raw(offer.key.sensor) == seq % 2 &&
                  base == after(period * seq).wall &&
                  std::ranges::equal(offer.values, serialize(seq)),
              "a record is as it was heard");
        read.insert(seq);
      });
    }
  }
  return read;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::array originals{files_of_a_run(false), files_of_a_run(true)};
  if (size == 0) return 0;
  const bool killed = data[0] % 2 == 1;
  const Files& sound = originals.at(killed ? 1 : 0);
  Files files = sound;
  const bool replaced = harm(files, {data + 1, size - 1});
  Site site;
  for (const auto& [path, bytes] : files) site.disk.put(path, bytes);

  Context context(site, site.setup(), Site::catalog(), after(1min));
  context.clock_confirmed = true;  // Until then, nothing is read back.
  context.now = after(1min);
  context.clock = context.now.wall;
  context.clock_read_at = context.now.steady;
  Spool spool(context, site.disk, site.workers);
  spool.recover({});
  const std::set<std::uint64_t> read = read_back(spool, site.workers);
  CHECK(size > 1 || read.size() == records, "a sound spool has every record");

  const char* marker = killed ? MarkerFiles::running : MarkerFiles::stopped;
  if (replaced || leaves_no_trace(files, sound, marker, MarkerFiles::witness)) return 0;
  const std::optional<GatewayStatus::Span>& span = context.counts.lost_span;
  std::uint64_t missing = 0;
  for (std::uint64_t seq = 0; seq < records; ++seq) {
    const Instant heard = after(period * seq).wall;
    missing += read.contains(seq) || (span && span->from <= heard && heard <= span->to) ? 0 : 1;
  }
  CHECK(missing <= context.counts.lost, "P11: a record vanished");
  return 0;
}
