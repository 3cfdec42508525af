// All of a gateway's devices, as one source.
#pragma once

#include <mutex>

#include "devices/bus/bus.h"
#include "devices/device.h"
#include "gateway/clock/clocked_source.h"

namespace freezeframe::devices {

class Feed : public gateway::ClockedSource {
 public:
  struct Limits {
    Duration measuring_time{};
    std::size_t queued_bytes_max = 0;
    bool is_paired = false;  // Another gateway hears the same devices.
  };

  // What other threads may see and change, through `visit`.
  struct State {
    State(const ArrivalClock& clock, Limits limits)
        : router(clock, limits.queued_bytes_max), bus(clock, router, limits.measuring_time) {}

    // The devices that are listed, and the streams of the bus.
    std::vector<Heard*> all_heard() const;

    // What was heard and then given up, for want of a sensor, a configuration, a rate or room.
    std::uint64_t count_lost() const;

    // When the first frame came that has been read and is still to be offered, or `end_of_time`.
    Instant waiting_from() const;

    Router router;
    Bus bus;
    std::vector<std::unique_ptr<Device>> devices;
    std::vector<gateway::ClockDoubt> clock_doubts;  // Until they are collected.
    bool has_unkept_doubts = false;                 // Some are not on disk, nor in the catalogue.
    RouteLosses inherited;                          // Of records that an earlier run left waiting.
    std::uint64_t undescribed = 0;  // Frames that it left, of devices that are no longer listed.
    Duration lateness{};            // The dataset's, once it is known.
    Instant read_through = beginning_of_time;  // No frame that came by then is in a socket.
    Uptime offered_at = long_ago;              // No record has left its route since.
  };

  static Result<std::unique_ptr<Feed>> open(const std::vector<DeviceSettings>& settings,
                                            Limits limits);

  // From now on it hears just these. Those that it had already go on with no gap. What has
  // arrived is first read by the former settings.
  void listen_to(const std::vector<DeviceSettings>& devices, const std::vector<TapSettings>& taps);

  Progress poll(Instant now, Intake& intake) override;
  void on_clock(bool is_confirmed) override;
  void on_doubts(std::span<const gateway::ClockDoubt> doubts) override;
  bool has_kept_doubts() override;

  // In place of `poll`, while there is no gateway: reads what has arrived, and lets it wait.
  void listen();

  // Reads what has arrived by now, and no more. What it has read can still be polled.
  void close();
  bool is_closing();

  // It holds up the gateway, so it must be quick.
  template <class Task>
  auto visit(Task task) {
    const std::lock_guard lock(mutex_);
    return task(state_);
  }

  ArrivalClock clock();  // As it is set now.

  // By the gateway's clock. Every other instant here is an arrival's.
  Instant now() { return both_clocks().wall; }
  Now both_clocks() { return clock().gateways_now(); }

 private:
  Feed(std::unique_ptr<runtime::Poller> poller, Limits limits);

  Instant offered_through();
  void await_last_configs(const std::vector<DeviceSettings>& staying);
  void read_through(Instant arrival);
  bool sweep(const Intake* intake);
  void plan();

  std::mutex mutex_;
  LinkHost host_;
  State state_;
  Duration measuring_time_;
  std::vector<TapSettings> taps_;  // Only `listen_to` uses them.
  std::size_t next_readable_ = 0;  // Of a sweep that is under way.
  Instant sweep_began_;
  Instant offered_through_ = beginning_of_time;
  Instant polled_from_ = end_of_time;
  Uptime read_at_ = never;
  Uptime tick_at_ = long_ago;
  Uptime plan_at_ = long_ago;
  bool closing_ = false;
  bool closed_ = false;
};

}  // namespace freezeframe::devices
