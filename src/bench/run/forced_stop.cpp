#include "bench/run/forced_stop.h"

#include <fmt/format.h>

#include <cstdlib>

#include "runtime/clock.h"

namespace freezeframe::bench {
namespace {

constexpr Duration patience = 3s;
constexpr Duration look_every = 20ms;

}  // namespace

ForcedStop::ForcedStop(const Interruptions& interruptions, const Scratch& scratch)
    : thread_([&](const std::stop_token& stop) {
        for (Uptime deadline = never; steady_now() < deadline;) {
          if (stop.stop_requested()) return;
          if (deadline == never && interruptions.have_come()) deadline = steady_now() + patience;
          std::this_thread::sleep_for(look_every);
        }
        scratch.remove();
        fmt::print(stderr, "freezeframe: interrupted\n");
        std::_Exit(EXIT_FAILURE);
      }) {}

}  // namespace freezeframe::bench
