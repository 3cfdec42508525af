// The spans in which a gateway has judged or timed records by a clock that the nodes do not bear
// out. The records keep their verdicts, and the spans go to their sensors' tag `in_doubt`.
// A kill must not leave a record without its mark, so records wait until their span is kept.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "gateway/clock/clocked_source.h"
#include "gateway/clock/own_clock.h"

namespace freezeframe::gateway {

struct Context;
struct Hindsight;
struct SpoolBody;

class ClockDoubts {
 public:
  explicit ClockDoubts(const Context& context) : context_(context) {}

  void on_adopted(SensorId sensor);

  // Call it once the context has that reading of the clock.
  void on_reading(const OwnClock& clock, const OwnClock::Reading& reading);

  // While this is false, only offers that `came_in_another_boot` need be shown to `on_offers`.
  bool watches_offers() const { return standing_ != Standing::borne_out; }
  void on_offers(std::span<const Offer> offers);

  // An entry of an earlier run's spool, before its arrivals are dated.
  void on_left(const SpoolBody& body, const Hindsight& known);

  // A span that is in doubt for another reason. Records wait for it to be kept from `needed_at` on.
  void add(const ClockDoubt& doubt, Instant needed_at);

  std::vector<ClockDoubt> take();

  // The keeper is called when there is a span of a dispute to take. With none, no record waits.
  void set_keeper(std::function<void()> keeper) { keeper_ = std::move(keeper); }

  // All that has been taken would now outlast a kill.
  void on_kept() { taken_needed_at_ = end_of_time; }

  // Does both for a source. Call it in each turn.
  void hand_to(ClockedSource& source);

  // Whether a record that was judged now might be in a span that is not kept yet.
  bool holds_records() const;

 private:
  enum class Standing : std::uint8_t {
    unproven,   // The nodes have yet to be heard for long enough.
    borne_out,  // They show a time within `max_skew` of this gateway's.
    disputed,   // They do not, and the gateway keeps to its own.
  };

  using Spans = std::map<SensorId, ClockDoubt>;

  static void widen(Spans& spans, const ClockDoubt& doubt);
  void on_dispute(Uptime since, Duration moved);
  void need_kept_by(Instant clock);
  void settle_provisional();

  const Context& context_;
  Standing standing_ = Standing::unproven;
  std::vector<SensorId> sensors_;
  Uptime earliest_arrival_ = never;  // Of what has been offered while it was not borne out.
  Uptime first_arrival_ = never;     // The same, as it was first borne out,
  Uptime proven_at_ = long_ago;      // which was then.
  std::optional<ClockDoubt> told_;   // Of this dispute, for all of `sensors_`.

  // Samples that took their second from the clock before it was confirmed, and the least and the
  // greatest that it would then have shown at the uptime zero.
  Spans provisional_;
  Instant provisional_least_ = end_of_time;
  Instant provisional_most_ = beginning_of_time;

  Spans found_;

  std::function<void()> keeper_;
  bool may_be_disputed_ = false;
  // When the clock gets here, records wait for the spans that are yet to be taken, or to be kept.
  Instant found_needed_at_ = end_of_time;
  Instant taken_needed_at_ = end_of_time;
};

}  // namespace freezeframe::gateway
