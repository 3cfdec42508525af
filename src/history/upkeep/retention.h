// What a replica may delete (E1 to E3).
#pragma once

#include "history/base.h"

namespace freezeframe::storage {

class Retention {
 public:
  explicit Retention(const Base& base) { inherit(base); }

  // Older ones than it has are ignored.
  void set(const Settings& settings);

  void note_absences(const Config& config);

  // The disk is short of room, and a quorum knows of no settings later than these; or null. They
  // may not have committed, so they count only while they are given.
  void press(const Settings* latest);

  // An instant ages only once it is stable in the dataset's other groups too.
  void count(Instant stable, Instant others_stable, Uptime now);

  // A peer's ages take the place of these, since this replica may have been away.
  void inherit(const Base& base);

  // That base may keep holds of settings which this replica has yet to hear of.
  void heed(const Base& base);

  // Everything before this has outlived the retention, with the frontier at `stable`.
  Instant expiry(Instant stable) const;
  // The same for rollups. It is plus infinity if none are wanted.
  Instant rollup_expiry(Instant stable) const;
  Spans held_rollups() const;
  const std::optional<Duration>& rollup() const { return rules().rollup; }
  // Everything up to this has been stable for so long.
  Instant older_than(Duration age) const { return ages_.older_than(age); }

  // What has not outlived it, by this replica's count or by that of a peer's base, or is held.
  Spans spans_in_force(const Base& peers) const;

  // The horizon moves in steps, so data outlives its retention by up to this.
  Duration stride() const;

  // The holds, and the end of each absence that outlasts one. The picture there says where the gaps
  // of the held span begin. A replica that lacks it does not count as lacking the hold.
  Spans spans_for_holds() const;

  // What the next base must keep beneath its horizon.
  Spans spans_to_keep(const Base& base) const;

  // Whether a restart would now lose so much of the count that the base should be saved.
  bool has_outrun(const Base& base) const;

  Ages ages_to_save() const;
  const Spans& holds() const { return rules().holds; }
  std::uint64_t version() const { return committed_.version; }
  bool is_brief() const;
  bool is_pressed() const { return pressed_.has_value(); }

 private:
  struct Rules {
    std::uint64_t version = 0;
    bool live = false;
    std::optional<Duration> span;
    Spans holds;
    std::optional<Duration> rollup;
    std::optional<Duration> rollup_span;
    Instant unchecked_from = end_of_time;
    Spans rollup_holds;
  };

  Instant unchecked_from() const;
  Instant expiry_after(const std::optional<Duration>& span, Instant stable) const;
  static Rules rules_of(const Settings& settings);
  const Rules& rules() const {
    return pressed_ && pressed_->version > version() ? *pressed_ : committed_;
  }
  bool is_outdated() const { return rules().version < ages_.settings_version; }

  Ages ages_;
  Rules committed_;
  std::optional<Rules> pressed_;
  std::vector<Hold> ended_absences_;
  Instant stable_ = beginning_of_time;
  Uptime counted_to_ = long_ago;
};

}  // namespace freezeframe::storage
