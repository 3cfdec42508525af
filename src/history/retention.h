// What a replica may delete (E1 to E3).
#pragma once

#include "history/base.h"

namespace freezeframe::storage {

class Retention {
 public:
  explicit Retention(const Base& base) { inherit(base); }

  // Older ones than it has are ignored.
  void set(const Settings& settings);

  // `pressed`: the disk is short of room, and a quorum knows of no later settings.
  void count(Instant stable, bool pressed, Uptime now);

  // A peer's ages take the place of these, since this replica may have been away.
  void inherit(const Base& base);

  // That base may keep holds of settings which this replica has yet to hear of.
  void heed(const Base& base);

  // Everything before this has outlived the retention, with the frontier at `stable`.
  Instant expiry(Instant stable) const;

  // The horizon moves in steps, so data outlives its retention by up to this.
  Duration stride() const;

  // What the next base must keep beneath its horizon.
  const Spans& spans_to_keep(const Base& base) const { return is_outdated() ? base.kept : holds_; }

  // Whether a restart would now lose so much of the count that the base should be saved.
  bool has_outrun(const Base& base) const;

  Ages ages_to_save() const;
  const Spans& holds() const { return holds_; }
  std::uint64_t version() const { return version_; }
  bool is_brief() const;
  bool is_pressed() const { return pressed_; }

 private:
  bool is_outdated() const { return version_ < ages_.settings_version; }

  Ages ages_;
  bool live_ = false;
  std::uint64_t version_ = 0;
  std::optional<Duration> span_;
  Spans holds_;
  bool pressed_ = false;
  Instant stable_ = beginning_of_time;
  Uptime counted_to_ = long_ago;
};

}  // namespace freezeframe::storage
