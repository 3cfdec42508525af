// Deals with the records that the door has turned away, a parcel at a time and behind the present.
// Each is found to have a verdict already, or is logged as late, or goes to the live lane of its
// sensor's writer, which alone may save a record or reject it for any other reason.
//
//   queue -> sort -> doubtful -> look up -> place -> the side stream, or the live lane
//              `------- surely new ---------'  `---> deferred, until the frontier has passed it
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "gateway/late/confirmer.h"
#include "gateway/late/frontier_watch.h"
#include "gateway/late/lookup.h"
#include "gateway/late/misses.h"

namespace freezeframe::gateway {

class LateLane {
 public:
  LateLane(GroupState& group, const FrontierWatch& watch);

  // Does one parcel's work, if it can. Gives the number of its records.
  std::size_t step();

  // Starts look-ups and repeats them.
  Uptime on_turn();
  void on_message(GroupId from, const KeyMessage& message);

  // A stream has opened or closed, so what was sorted or asked must be again.
  void restart();

  // In order of arrival.
  std::vector<Parcel> take_if(const std::function<bool(Parcel&)>& take);

  void spool(Uptime arrived_by);
  void shed(std::size_t bytes);

  bool empty() const {
    return group_.late.empty() && doubtful_.empty() && deferred_.empty() &&
           group_.rejections.empty();
  }
  std::size_t bytes() const {
    return group_.late.bytes() + doubtful_.bytes() + deferred_.bytes() + group_.rejections.bytes();
  }
  std::uint64_t count() const {
    return group_.late.count() + doubtful_.count() + deferred_.count() + group_.rejections.count();
  }
  Uptime oldest() const;
  const Misses& misses() const { return misses_; }

 private:
  struct Item {
    std::uint32_t index = 0;
    Offer& offer;
    Instant base;
    const Arrival& arrival;
  };

  bool has_room() const;
  bool may_sort();
  bool retry_deferred();
  std::size_t sort_next();
  template <class Take>
  std::size_t unpack(Parcel parcel, Take take, const KeyRuns* unanswered = nullptr);
  std::size_t pass_skipped(const Parcel& parcel);
  std::size_t sort(Parcel parcel);
  void start_lookup();
  void compare_frames();
  KeyRuns runs_in_first(std::size_t parcels, Instant& least_base, bool& any_moved);
  std::size_t resolve(Parcel parcel);
  void place(const Item& item, Held::Search search, Instant frontier);
  void hand_to_writer(const Item& item);
  Instant base_by_a_right_clock(const Item& item, Instant frontier) const;
  bool is_another_slots(const Item& item) const;
  bool log(const Item& item, Instant frontier);
  void note_miss(const Item& item, Duration put_off);
  void defer(const Item& item);

  Context& context_;
  GroupState& group_;
  const FrontierWatch& watch_;
  ParcelQueue doubtful_;
  ParcelQueue deferred_;
  Lookup lookup_;
  Confirmer confirmer_;
  Misses misses_;
  std::size_t asked_ = 0;  // How many of the doubtful parcels the look-up is for.
  boost::unordered_flat_set<std::tuple<SensorId, std::uint32_t, std::uint64_t>>
      placed_;               // Of their keys.
  std::size_t retried_ = 0;  // How many of the first parcels were put off.
  std::vector<AskWriter::Handed> handed_;
  std::map<Key, Uptime> handed_at_;  // Lately.
  Uptime ask_at_ = long_ago;
  Uptime retry_at_ = long_ago;
  Uptime ahead_at_ = long_ago;  // When the frontier was last seen far ahead of the clock.
};

}  // namespace freezeframe::gateway
