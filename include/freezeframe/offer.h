// What goes into a gateway, and what comes back.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "freezeframe/records.h"
#include "freezeframe/token.h"

namespace freezeframe {

// A record that names more causes is `invalid`.
constexpr std::size_t causes_max = 1 << 16;

// A record on its way in. It borrows its values and causes until the call that takes it returns.
struct Offer {
  // A sensor counts up by one within a session, and a new session should have a higher number. A
  // writer with no count of its own takes keys from `Gateway::next_key`.
  Key key;
  SensorTime time;
  std::uint32_t flags = 0;  // With `flag::untimed`, it takes the gateway's clock and is never late.
  ByteSpan values;          // In the sensor's layout.
  std::span<const Token> causes;
  std::uint64_t ticket = 0;  // Any number; it comes back with the verdict.
  // How long before this poll it arrived, by the monotonic clock, if known. `future` and
  // corrections go by its arrival.
  Duration waited{};
  // An archive judges no clock: it stamps a record this long after its time, and keeps its flags.
  Duration stamp_offset{};
};

// The final verdicts of some records, one for each offer. It lasts as long as the call that it is
// passed to. A retry gets the verdict and the stamp of the first attempt.
struct Verdicts {
  const Records& records;  // A rejected record's stamp is its instant before any lift.
  std::span<const Verdict> verdicts;
  std::span<const std::uint64_t> tickets;
  GroupId group{};
  Instant seal;          // The seal that they were judged against.
  bool repeats = false;  // They are retries, or conflicts, so nothing new was stored.
  std::string_view why;  // For `overloaded`, `invalid` and `unknown`, which have no values here.
  Life life{};           // The dataset's.

  std::size_t size() const { return records.size(); }
  Token token(std::size_t row) const {
    const Record record = records[row];
    Token token = Token::of_record(record.key, group, record.stamp.instant, life);
    if (verdicts[row] == Verdict::saved) token.logical = record.stamp.logical;
    if (verdicts[row] == Verdict::conflict) {
      token.instant = beginning_of_time;
      token.content = Token::content_of(record.time, record.flags, record.values);
    }
    return token;
  }
};

// Records of one sensor that were newly saved as they were offered: each one's stamp is its time.
struct SavedRun {
  Key first;
  std::uint64_t seq_step = 1;  // From one key to the next. It means nothing if there is only one.
  std::uint32_t count = 0;
};

// It lasts as long as the call that it is passed to.
struct SavedRuns {
  std::span<const SavedRun> runs;
  std::span<const std::uint64_t> tickets;  // One for each record, run by run.
  GroupId group{};
};

// What a source knows of the records that one of its sensors has yet to give. The seal waits only
// for those that can still come. A record that belies this may be `late`, and no answer changes.
struct Expectation {
  // The longest wait for them, if that is less than the lateness of the sensor's class. Zero suits
  // a sensor that is away.
  std::optional<Duration> lateness;

  // A rising sensor's records from this time on come in order, so a gap between two is final.
  std::optional<SensorTime> in_order_from;

  bool operator==(const Expectation&) const = default;
};

// Takes a source's records. Spans of a few hundred cost least.
class Intake {
 public:
  virtual ~Intake() = default;

  virtual void offer(std::span<const Offer> offers) = 0;
  void offer(const Offer& one) { offer(std::span(&one, 1)); }

  // It stands until the next for that sensor, which must have been taken on. Records that have been
  // offered already, or that had arrived by this poll, are waited for as before.
  virtual void expect(SensorId /*sensor*/, const Expectation& /*expectation*/) {}

  // Stop offering, and report a backlog. Records offered well past this point are `overloaded`.
  virtual bool full() const = 0;
};

// Records that a gateway fetches on its own thread. It reads its clock and only then polls, so a
// pause of the whole process makes no record late.
class Source {
 public:
  struct Progress {
    Instant due = end_of_time;  // Poll again by then, or once records have gathered.
    bool backlog = false;       // Some records that had arrived by `now` are still to be offered.
    // If it is set, or with a backlog: only what had arrived by this has surely been offered.
    Instant offered_through = beginning_of_time;
    // Nothing may gather. Set it if a late read would hold records back at their sender, as
    // Nagle's algorithm does, or would lose their times of arrival.
    bool prompt = false;
  };

  static constexpr Duration gathering_max = std::chrono::milliseconds(4);

  virtual ~Source() = default;

  // Offers what has arrived, without blocking. It is called hundreds or thousands of times a
  // second, unless the gateway is full. `now` is the gateway's clock.
  //
  // A wake-up costs as much as hundreds of records. So if the records have times, and say how long
  // they have `waited`, a gateway with a slot lets them gather for up to `gathering_max` while no
  // picture or effect waits.
  virtual Progress poll(Instant now, Intake& intake) = 0;

  // The gateway also polls when this is readable. It never changes; for many, use an epoll's.
  virtual int descriptor() const { return -1; }
};

}  // namespace freezeframe
