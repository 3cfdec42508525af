// The input is a list of harms to what a device's gateway left: records that waited for a sensor,
// frames that waited for a configuration, its marker, and its last configurations. Whatever they
// are, nothing is made up, and what is missing is counted or in the reported span.
#include "base/check.h"
#include "devices/held_entries.h"
#include "devices/waiting_files.h"
#include "scratch_folder.h"

using namespace freezeframe;
using namespace freezeframe::devices;

namespace {

constexpr std::uint8_t rounds = 3;

// It never ticks, so it opens no socket.
std::unique_ptr<Feed> open_feed() {
  return Feed::open({parse_device("127.0.0.1").value()}, {.queued_bytes_max = 1 << 20}).value();
}

const c37::StreamConfig config{.pmus = {{.station = "North", .analogs = {{"v"}}}}};

struct Original {
  Files files;
  std::string marker;
  std::string witness;
  Instant heard;  // Nothing came before this.

  Original() {
    const ScratchFolder folder;
    const std::unique_ptr<Feed> feed = open_feed();
    heard = feed->now();
    WaitingFiles waiting({folder.path}, *feed);
    const Link::Sender sender{"", 1, std::make_shared<c37::StreamConfig>(config)};
    for (std::uint8_t round = 0; round < rounds; ++round) {
      feed->visit([&](Feed::State& state) {
        const RoutePtr route = state.router.add_route(
            {{"North", {{"v", field_of(ChannelType::boolean)}}}}, state.inherited);
        *state.router.add(*route, {.arrival = heard}) = round;
        state.devices[0]->link.resume(
            sender, {{.body = Bytes(config.data_size(), round), .arrival = heard}}, 0);
      });
      waiting.store(0s).value();
    }
    files = folder.files();
    for (const auto& [name, bytes] : files) {
      if (name.ends_with(".running")) marker = name;
      if (name.ends_with(".witness")) witness = name;
    }
    files["configurations"] =
        serialize(std::vector{StoredSender::of(parse_device("127.0.0.1")->label(), sender)});
  }
};

// Gives how many records and frames there are, with those that are counted as left out.
std::size_t check_taken_up(Feed::State& state) {
  for (const RoutePtr& route : state.router.routes()) {
    CHECK(route->pmu.spec.name == "North" && route->queued().size() == route->stride() &&
              route->queued().back() < rounds,
          "a record is as it was heard");
  }
  const Link& link = state.devices[0]->link;
  for (const c37::HeldFrames::Held& held : link.held_from(0)) {
    CHECK(held.body == Bytes(config.data_size(), held.body.at(0)) && held.body[0] < rounds,
          "a frame is as it was heard");
    CHECK(*link.last_sender().config == config, "a frame keeps the configuration before it");
  }
  return state.router.routes().size() + link.frames_held() + link.losses().undescribed;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Original original;
  Files files = original.files;
  const bool replaced = harm(files, {data, size});
  const ScratchFolder folder;
  folder.put(files);

  const std::unique_ptr<Feed> feed = open_feed();
  WaitingFiles waiting({folder.path}, *feed);
  const bool whole = feed->visit(check_taken_up) >= std::size_t{2} * rounds;
  CHECK(size > 0 || whole, "sound files have everything");
  if (!whole && !replaced &&
      !leaves_no_trace(files, original.files, original.marker, original.witness))
    CHECK(waiting.lost_from().value_or(end_of_time) <= original.heard, "P11: a frame vanished");
  CHECK(waiting.store(0s), "it goes on");
  return 0;
}
