// When one site's gateways were stopped or cut off, and what that excuses. Nothing else excuses the
// rejection of an on-time record (P10), or a frontier that stands still (P12).
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "freezeframe/time.h"

namespace freezeframe::sim {

class Outages {
 public:
  struct Site {
    std::size_t gateways = 1;
    bool script = false;  // Its successor cannot take its streams over.
    Duration grace{};
    Duration batch_period{};  // The longest.
    Duration takeover_after{};
    Duration lateness{};
  };

  explicit Outages(const Site& site)
      : site_(site), spans_(site.gateways), unbroken_(site.gateways) {}

  // A gateway that stops cleanly closes its streams.
  enum class Kind : std::uint8_t { silent, dead, stopping };

  static constexpr Duration watch_period = std::chrono::microseconds(250);

  // Told at least once a `watch_period`, for as long as it lasts.
  void on_out(std::size_t gateway, Instant now, Kind kind);

  // Whether the site's streams may have been closed with this record still to be saved. A record
  // waits up to `unacked` for its ack.
  bool excuse(Instant arrival, Duration unacked) const;

  // The same for one with a time, which an outage cannot harm once every seal has passed it.
  bool excuse_timed(Instant arrival) const;

  // The least seal of all the writers' open streams, and of this site's.
  void on_sealed(Instant by_all, Instant own) {
    sealed_ = by_all;
    own_seal_ = own;
  }

  // Where nodes fail too, it is told at each watch. A gateway that is back has nothing to protect
  // its records until its groups let it write again. They must, soon after the nodes' last fault.
  void on_storage_fault(Instant now) { storage_failed_at_ = now; }
  void await_storage(Instant now, bool has_claims);

  // One of its cuts has begun or ended, so it may be heard again, and have a new grace.
  void on_break(std::size_t gateway) { unbroken_.at(gateway) = {}; }

  // One that is only deaf may go on sealing, and has its grace from where it stops.
  void on_heard(std::size_t gateway, Instant sealed) {
    unbroken_.at(gateway).from = std::max(unbroken_.at(gateway).from, sealed);
  }

  // It has started with an old catalogue, and may lack a sensor's group until then.
  void on_directory_away(std::size_t gateway, Instant now, Instant until);

  // It has not heard one of its devices for long, which its partner may.
  void on_device_silent(std::size_t gateway, Instant now);

  // A standby does not stand by in a group that its sensors have left, where a stream may be open.
  void on_move() { has_moves_ = true; }

  Instant last_restart() const { return last_restart_; }  // Of any gateway, as of its last moment.

  // Up to when the frontier has had a reason to wait for this site.
  Instant held_until() const { return held_until_; }

 private:
  struct Span {
    Instant from;
    Instant until;
    bool dead = false;
    bool stopped = false;
    Instant sealed = beginning_of_time;  // As it began.
    Instant awaited_storage_until = beginning_of_time;
  };

  bool may_close_streams(const Span& span) const;
  bool excuse(Instant arrival, const std::function<bool(const Span&)>& finds_it_unsaved) const;
  bool has_sound_partner(std::size_t gateway, Instant since) const;
  bool may_have_what_its_partner_lacks(std::size_t gateway) const;

  Site site_;
  bool has_moves_ = false;
  Instant sealed_ = beginning_of_time;
  Instant last_restart_ = beginning_of_time;
  Instant own_seal_ = beginning_of_time;
  Instant storage_failed_at_ = beginning_of_time;
  Instant held_until_ = beginning_of_time;
  std::array<Instant, 2> lacked_a_device_at_{beginning_of_time, beginning_of_time};
  std::vector<std::vector<Span>> spans_;  // For each gateway.
  std::vector<Span> unbroken_;            // Its latest time out without a break.
};

}  // namespace freezeframe::sim
