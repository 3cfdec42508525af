// The way from one PMU to its sensor. Records that cannot be offered yet wait on it, in order.
#pragma once

#include <set>

#include "devices/arrival_clock.h"
#include "devices/borrowed_times.h"
#include "devices/recent_delay.h"
#include "freezeframe/catalog.h"
#include "freezeframe/offer.h"

namespace freezeframe::devices {

// A PMU as its device and the settings describe it. It is stored, so new fields go at the end.
struct PmuFacts {
  SensorSpec spec;     // With the name that it asks for.
  std::string device;  // Its label.
  std::int16_t data_rate = 0;
  // As its CFG-2 has it, if it is read by a CFG-3 that gives the same values. The names may differ.
  std::optional<SensorSpec> by_config2;
  std::string config_tag;  // For a sensor that is new.
};

// A record, less its values.
struct Reading {
  static constexpr std::size_t stored_size = 20;

  static Reading at(const std::uint8_t* stored);

  // Gives the room for its values, which follow it.
  std::uint8_t* append_to(Bytes& queue, std::size_t values_size) const;

  SensorTime time;
  Instant arrival;  // By the `ArrivalClock`.
  std::uint32_t flags = 0;
};

// A relay's word on when its first state began. It waits until `PastChanges` has checked it.
struct Hearsay {
  Reading reading;
  Bytes values;
  bool stored = false;
};

// Records of one device that were not offered.
struct RouteLosses {
  std::uint64_t lost = 0;     // For want of a sensor, or of room to wait.
  std::uint64_t retired = 0;  // As the operator wishes.
};

// Numbers a device's frames. One that is a period after the last needs no division.
class ReportNumbers {
 public:
  explicit ReportNumbers(std::int16_t data_rate);

  // Nothing, if the time is near no report.
  std::optional<std::uint64_t> of(SensorTime time);

 private:
  std::int16_t data_rate_;
  Duration period_{};  // Rounded down.
  std::uint64_t next_ = 0;
  SensorTime next_at_;  // About when that is due,
  int steps_left_ = 0;  // for so many more reports.
};

struct Route {
  enum class State { waiting, admitted, refused, retired };

  Route(PmuFacts given, RouteLosses& counts);

  // Watches its first second, for a time that is not that of a report at the nominal rate. That
  // decides whether a new sensor counts reports.
  void check_time(SensorTime time) {
    if (checks_left > 0) [[unlikely]]
      check_regularity(time);
  }
  void check_regularity(SensorTime time);

  std::size_t stride() const { return Reading::stored_size + values_size; }
  ByteSpan queued() const { return ByteSpan(queue).subspan(first); }
  Reading front() const;

  // Once a relay's state is saved, a later run would not take the time of that state for news.
  bool awaits_the_disk() const { return hearsay && !hearsay->stored && state == State::waiting; }

  State state = State::waiting;
  SensorId sensor{};     // Once it has been admitted.
  GroupId group{};       // Likewise.
  bool counted = false;  // Its sequence numbers count reports; otherwise they are its times.
  bool regular = true;
  bool current = true;  // Its device still sends it.
  bool lacks_a_record =
      false;  // Some record has not reached its sensor, since this was last reset.
  std::uint32_t checks_left = 0;
  std::size_t values_size = 0;
  ReportNumbers numbers;

  Bytes queue;             // Each record is its time, its arrival, its flags and its values.
  std::size_t first = 0;   // The bytes before this have been offered.
  std::size_t stored = 0;  // And those before this are on disk.
  std::optional<Hearsay> hearsay;

  Expectation expected;
  bool is_untold = false;  // The gateway lacks that.
  RecentDelay delay;
  RouteLosses& losses;
  const PmuFacts pmu;
  std::string refusal;
};

// For `GatewayOptions::session_of`.
std::uint32_t session_of_frame(const Offer& offer, const Timing& timing);

using RoutePtr = std::shared_ptr<Route>;

// Takes the records of all routes to the gateway.
class Router {
 public:
  Router(const ArrivalClock& clock, std::size_t queued_bytes_max)
      : clock_(clock), queued_bytes_max_(queued_bytes_max) {}

  RoutePtr add_route(PmuFacts pmu, RouteLosses& losses, Bytes queue = {});
  const std::vector<RoutePtr>& routes() const { return routes_; }

  // Routes are admitted in order, and one that has ended may have a current one's earlier records.
  void put_ended_first();

  // Those that no device sends any more, and on which nothing waits.
  void remove_spent_routes();

  // The gateway is told before any further record is offered.
  void tell(Route& route, const Expectation& expectation);

  // These are about to be admitted, and their sensors may be taken on already.
  void expect(std::vector<RoutePtr> routes) { expected_ = std::move(routes); }

  void admit(Route& route, SensorId sensor, bool counted);

  // Its records wait until it is admitted or shut.
  void suspend(const RoutePtr& route);

  // From now on its records are only counted, as are those that wait.
  void shut(Route& route, Route::State state);

  // Whether, since the last call, a route has come to need a decision.
  bool take_news() { return std::exchange(news_, false); }
  void note_news() { news_ = true; }

  // What the gateway's clock showed at that arrival.
  Instant retimed(Instant arrival) const { return clock_.retimed(arrival); }

  BorrowedTimes& borrowed_times() { return borrowed_times_; }

  // Nothing was read for `length`, up to that arrival.
  void note_held_up(Duration length, Instant until);

  // ---- One turn ----

  // With no intake, every record waits.
  void begin(Intake* intake, Instant now);

  // Offers some of what waits on admitted routes. True if that was all.
  bool drain();

  // Gives room for the record's values, to be filled before the next call; or null.
  std::uint8_t* add(Route& route, const Reading& reading);

  // The same, but it waits on its route, and its age is not taken for its path's delay.
  std::uint8_t* keep(Route& route, const Reading& reading);

  void flush();

  // Nothing waits on admitted routes, except for the gateway's clock to be confirmed.
  bool drained() const;

  // P10. When the first record came that waits on an admitted, expected or unseen route, or
  // `end_of_time`. The gateway takes its hold for this source from it.
  Instant waiting_from() const;

  // The routes that have come to need a decision, and have yet to be looked at.
  // P12. Only those count whose PMU has had a sensor, which they are likely to go on with.
  std::size_t unseen() const { return unseen_.size(); }
  void on_seen(std::size_t count);  // The first so many.

  std::size_t queued_bytes() const { return queued_bytes_; }
  bool is_full() const { return queued_bytes_ >= queued_bytes_max_; }

 private:
  bool awaits_the_clock(const Route& route) const;
  std::uint8_t* offer(Route& route, const Reading& given);
  std::uint8_t* enqueue(Route& route, const Reading& reading);
  void take_off(Route& route, std::size_t bytes);
  Instant first_arrival_on(const std::vector<RoutePtr>& routes) const;

  const ArrivalClock& clock_;
  BorrowedTimes borrowed_times_{clock_};
  std::vector<RoutePtr> routes_;
  std::vector<RoutePtr> expected_;
  std::vector<RoutePtr> unseen_;
  std::set<std::string> admitted_;  // The PMUs that have ever been.
  std::vector<Route*> draining_;    // Those that are admitted, and have a queue.
  std::size_t queued_bytes_ = 0;
  std::size_t queued_bytes_max_;
  bool news_ = false;
  bool any_untold_ = false;
  Duration held_up_for_{};
  SensorTime held_up_until_ = SensorTime::min();

  Intake* intake_ = nullptr;
  Instant now_;
  Instant horizon_ = beginning_of_time;  // What arrives after this waits for the next turn.
  static constexpr std::size_t offers_at_once = 256;
  std::vector<Offer> offers_ = std::vector<Offer>(offers_at_once);
  std::size_t offer_count_ = 0;
  Bytes values_ = Bytes(values_size_max);
  std::size_t used_ = 0;
};

}  // namespace freezeframe::devices
