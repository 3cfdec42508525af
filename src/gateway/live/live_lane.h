// Stamps the records that the door lets in and puts them in the open draft, each sensor's in order.
// One that cannot be stamped yet waits, and holds the seal if it has a time of its own.
#pragma once

#include "gateway/door/door.h"
#include "gateway/live/causes.h"
#include "gateway/live/key_lookup.h"

namespace freezeframe::gateway {

// The caller cuts the open draft whenever it is full.
class LiveLane {
 public:
  LiveLane(GroupState& group, Door& door, Causes& causes, KeyLookup& key_lookup)
      : context_(group.context),
        group_(group),
        door_(door),
        causes_(causes),
        key_lookup_(key_lookup) {}

  // The usual record: it has no cause, is neither late nor future, and is its sensor's next.
  // `flags` replaces the offer's own. False if it is any other, and then nothing has changed.
  [[gnu::always_inline]] static bool save_if_plain(GroupState& group, std::uint32_t index,
                                                   const Offer& offer, std::uint32_t flags,
                                                   Instant base) {
    Draft& draft = group.drafts.open();
    if (!offer.causes.empty() || base <= draft.seal_before()) return false;
    Hot& hot = group.sensors.hot(index);
    // A clock that is ahead may be set right at any moment, so it does not count as a report.
    const bool fits = base <= group.context.clock + ahead_slack
                          ? group.sensors.save(index, offer.key, base)
                          : !group.is_ahead(flags, base) && hot.window.save(offer.key, base);
    if (fits) draft.save(offer, flags, {base}, hot.layout, hot.latest, hot.run);
    return fits;
  }

  // The same for a record with an automatic key and no time, which it is given.
  bool save_if_plain_untimed(std::uint32_t index, Offer& offer, Instant base);

  // The same for all usual ones among kept records, a run at a time. The open draft must have room
  // for the whole table. Gives the other rows, none of which a record of its own sensor has passed.
  std::vector<std::uint32_t> save_plain_runs(const RunTable& records, const Arrival& arrival);

  // The same for a record that would be usual, had it not overtaken others or been overtaken.
  bool reorder(std::uint32_t index, const Offer& offer, std::uint32_t flags, Instant base,
               const Arrival& arrival);

  // Any record that the door has let in.
  void admit(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival);

  // Judges what no longer has to wait, until the draft is full. True if it has left some.
  bool release(bool cause_news);

  // Asks for what the waiting records need.
  Uptime on_turn();

  // As of the last turn: what waits for another record of its own sensor, and so only for more
  // input; and what waits for a cause or a look-up.
  std::size_t bytes_behind_gaps() const { return bytes_behind_gaps_; }
  std::size_t bytes_blocked() const { return bytes_blocked_; }

 private:
  bool is_future(std::uint32_t flags, Instant base) const {
    return (flags & came_early) != 0 || group_.is_ahead(flags, base);
  }
  bool save_if_plain(std::uint32_t index, const RunTable::Stretch& stretch);
  void release(Waiting::Line& line);
  void save_plain_front(Waiting::Line& line);
  bool awaits_next(Waiting::Line& line) const;
  void open_window(std::uint32_t index);
  void fit_window(const Waiting::Line& line);
  void set_wait(Waiting::Line& line, Wait wait) const;
  Wait judge(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival,
             Held::Search search);
  bool is_overtaken(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival);
  bool follows_gap(std::uint32_t index, const Key& key) const;
  Instant gap_end(std::uint32_t index, Instant base, Uptime came) const;
  Causes::Outcome outcome_of(const Offer& offer, const Arrival& arrival, bool first_in_line);
  void stamp(std::uint32_t index, Offer offer, Instant base, Stamp least, bool by_time);
  void reject(std::uint32_t index, const Offer& offer, Instant base, Verdict verdict);

  Context& context_;
  GroupState& group_;
  Door& door_;
  Causes& causes_;
  KeyLookup& key_lookup_;
  bool effect_judged_ = false;  // It may be the cause of another.
  std::size_t bytes_behind_gaps_ = 0;
  std::size_t bytes_blocked_ = 0;
};

}  // namespace freezeframe::gateway
