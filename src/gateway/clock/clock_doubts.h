// The spans in which a gateway has judged or timed records by a clock that the nodes do not bear
// out. The records keep their verdicts, and the spans go to their sensors' tag `in_doubt`.
#pragma once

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

  bool any() const { return !found_.empty(); }
  std::vector<ClockDoubt> take();

 private:
  enum class Standing : std::uint8_t {
    unproven,   // The nodes have yet to be heard for long enough.
    borne_out,  // They show a time within `max_skew` of this gateway's.
    disputed,   // They do not, and the gateway keeps to its own.
  };

  using Spans = std::map<SensorId, ClockDoubt>;

  static void widen(Spans& spans, const ClockDoubt& doubt);
  void on_dispute(Uptime since, Duration moved);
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
};

}  // namespace freezeframe::gateway
