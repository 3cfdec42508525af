#include "formats/iec61850/capture.h"

#include <algorithm>

#include "base/fail.h"
#include "formats/c37/capture.h"
#include "formats/iec61850/decoder.h"
#include "formats/packet_file.h"

namespace freezeframe::formats::iec61850 {
namespace {

using namespace std::chrono_literals;

// A capturing clock that is further off than this may as well be off by a second less, the other
// way.
constexpr Duration trusted_error_max = 250ms;

constexpr std::uint32_t within_a_second = 10;  // As the quality of a clock.

// A capture of two interfaces is not quite in order.
constexpr Duration reordering_max = 20ms;

// No second can have been lost in a shorter silence.
constexpr Duration silence_min = 500ms;

// After an outage a stream has the delay that it had. After a stall it has another.
constexpr Duration delay_change_max = 50ms;

// Samples that came with no outage between them, each in the second nearest to its arrival. If a
// count goes on and the second does not, those on one side were held up, or the capture's clock
// stepped. They follow the promptest, and are bad. Gives how many there were.
std::size_t mend_slipped_seconds(std::span<SensorTime> times, std::span<std::uint32_t> flags) {
  std::vector<Duration> slips(times.size());
  for (std::size_t row = 1; row < times.size(); ++row) {
    const Duration step = times[row] - times[row - 1];
    const Duration whole = std::chrono::round<std::chrono::seconds>(step);
    // A clock that is not global may drift into another second, and a leap second repeats one.
    const bool may_slip =
        ((flags[row] | flags[row - 1]) & (flag::unlocked | flag::leap_second)) != 0;
    const bool goes_on = std::chrono::abs(step - whole) <= reordering_max;
    slips[row] = slips[row - 1] + (goes_on && !may_slip ? whole : 0s);
  }
  const Duration promptest = slips.empty() ? 0s : std::ranges::min(slips);
  std::size_t mended = 0;
  for (std::size_t row = 0; row < times.size(); ++row) {
    if (slips[row] == promptest) continue;
    times[row] -= slips[row] - promptest;
    flags[row] |= flag::bad_data;
    ++mended;
  }
  return mended;
}

class CapturedRows : public Sink {
 public:
  void on_described(const Stream& stream) override {
    recordings.push_back({.sensor = stream.sensor, .station = stream.sensor.name});
    row_size_ = recordings.back().row_size();
  }

  std::uint8_t* add(SensorTime time, Instant arrival, std::uint32_t flags) override {
    least_error = std::min(least_error, std::chrono::abs(arrival - stamp_for(time, 0)));
    Recording& recording = recordings.back();
    const Duration delay = arrival - stamp_for(time, 0);
    const bool is_as_prompt =
        std::chrono::abs(delay - std::exchange(delay_, delay)) <= delay_change_max;
    const bool was_silent = arrival >= std::exchange(last_arrival_, arrival) + silence_min;
    if ((was_silent && is_as_prompt) || recording.size() == 0)
      starts_.push_back({recordings.size() - 1, recording.size()});
    recording.times.push_back(time);
    recording.flags.push_back(flags);
    return &*recording.values.insert(recording.values.end(), row_size_, 0);
  }

  void on_mistimed(std::size_t count, SensorTime /*first*/, SensorTime /*last*/) override {
    mistimed += count;
    for (std::uint32_t& flags : std::span(recordings.back().flags).last(count))
      flags |= flags_of_clock(within_a_second);
  }

  // For samples that state no second. Gives how many were moved.
  std::size_t mend_seconds() {
    std::size_t mended = 0;
    for (auto start = starts_.begin(); start != starts_.end(); ++start) {
      Recording& recording = recordings[start->recording];
      const bool is_last = start + 1 == starts_.end() || start[1].recording != start->recording;
      const std::size_t count = (is_last ? recording.size() : start[1].row) - start->row;
      mended += mend_slipped_seconds(std::span(recording.times).subspan(start->row, count),
                                     std::span(recording.flags).subspan(start->row, count));
    }
    return mended;
  }

  std::vector<Recording> recordings;
  std::size_t mistimed = 0;
  Duration least_error = Duration::max();  // Between a record's time and its arrival.

 private:
  struct Place {
    std::size_t recording = 0;
    std::size_t row = 0;
  };

  std::size_t row_size_ = 0;
  Instant last_arrival_ = beginning_of_time;
  Duration delay_{};           // Of that row.
  std::vector<Place> starts_;  // Of each recording, and after each outage.
};

// Gives how many there were.
std::size_t drop_repeats(Recording& recording) {
  sort_by_time(recording);
  std::vector<std::uint32_t> kept;
  for (std::uint32_t row = 0; row < recording.size(); ++row) {
    if (row == 0 || recording.times[row] != recording.times[row - 1] ||
        !std::ranges::equal(recording.values_of(row), recording.values_of(row - 1)))
      kept.push_back(row);
  }
  const std::size_t repeats = recording.size() - kept.size();
  if (repeats > 0) recording = recording.select(kept);
  return repeats;
}

bool ever_changes(const Recording& recording) {
  const ByteSpan values = recording.values;
  const std::size_t row = recording.row_size();
  return !std::ranges::equal(values.subspan(row), values.first(values.size() - row));
}

// A device may send one stream from two ports, or under two APPIDs. But two lines that are switched
// off show the same values too.
bool is_copy(const Recording& one, const Recording& other) {
  return one.sensor.installation == other.sensor.installation &&
         one.sensor.channels == other.sensor.channels && one.sensor.timing == other.sensor.timing &&
         std::ranges::any_of(
             other.times,
             [&](SensorTime time) { return std::ranges::binary_search(one.times, time); }) &&
         ever_changes(one) && ever_changes(other) && !contradict(one, other);
}

class Collector {
 public:
  explicit Collector(const FileOptions& options) : options_(options) {}

  void add(Stream& stream) {
    const std::string name = stream.name();
    auto& rows = static_cast<CapturedRows&>(*stream.sink);
    auto* sampled = dynamic_cast<SampledStream*>(&stream);
    if (sampled != nullptr && sampled->guess_rate()) {
      const std::string doubt = fmt::format("'{}' is too short to show its rate", name);
      contents.guesses.push_back(
          {fmt::format("{}, which by its pace is {} a second (--rate gives another)", doubt,
                       stream.sensor.timing.rate),
           doubt + ": give --scl, with its true rate"});
    }
    stream.finish();
    if (!stream.trouble.empty()) {
      contents.notes.push_back(fmt::format("'{}': {}{}", name, stream.trouble,
                                           stream.described ? "" : "; give --rate or --scl"));
    } else if (options_.scl && stream.described &&
               stream.find_block(stream.destination).block == nullptr) {
      contents.notes.push_back(fmt::format("'{}' is not in the SCL file", name));
    }
    if (sampled != nullptr) {
      repeats += stream.repeats;
      if (!rows.recordings.empty()) note_times(*sampled, rows);
    } else if (const auto lead = static_cast<GooseStream&>(stream).clock_lead()) {
      doubt_clock(fmt::format("'{}' dates a change {} from when the capture shows it", name,
                              describe_duration(std::chrono::abs(*lead))),
                  "such changes are timed by the capture's clock");
    }
    if (sampled == nullptr && !rows.recordings.empty()) {
      if (const Instant expires = static_cast<GooseStream&>(stream).expires();
          expires != end_of_time)
        rows.recordings.back().capture.awaited_for = expires - stream.last_arrival;
    }
    for (Recording& recording : rows.recordings) {
      const Duration lead = -options_.clock_error.value_or(0s);
      if (sampled == nullptr && stream.first_arrival != Instant())
        recording.capture.heard.emplace(Arrival{stream.first_arrival, lead}.time(),
                                        Arrival{stream.last_arrival, lead}.time());
      add(std::move(recording));
    }
  }

  Contents contents;
  std::uint64_t repeats = 0;

 private:
  void doubt_clock(const std::string& doubt, std::string_view outcome) {
    const std::string note = fmt::format("{}, so {}", doubt, outcome);
    if (options_.clock_error) return contents.notes.push_back(note);
    contents.guesses.push_back(
        {note + " (--clock-error settles it)",
         doubt + ": give --clock-error, with how far the capture's clock is ahead"});
  }

  void note_times(const SampledStream& stream, CapturedRows& rows) {
    const std::string name = stream.name();
    if (rows.mistimed > 0) {
      const std::string doubt = fmt::format(
          "'{}' changed its rate with no sign of when, so {} samples may have wrong times", name,
          rows.mistimed);
      contents.guesses.push_back(
          {doubt + ", and are flagged `unlocked`", doubt + ": cut that second out of the capture"});
    }
    if (const std::size_t mended = stream.believes_stated_lead() ? 0 : rows.mend_seconds()) {
      const std::string doubt = fmt::format(
          "{} samples of '{}' came over half a second later than the rest, or the capture's clock "
          "stepped",
          mended, name);
      contents.guesses.push_back({doubt + ", so they go by their count and are flagged `bad_data`",
                                  doubt + ": cut them out of the capture"});
    }
    if (stream.believes_stated_lead()) {
      const Duration off = std::chrono::abs(stream.stated_lead().value_or(0s));
      if (off <= trusted_error_max) return;
      const std::string doubt = fmt::format("the capture's clock is {} from the refrTm of '{}'",
                                            describe_duration(off), name);
      const std::string outcome = "each sample gets the second that it states";
      off > stated_lead_max ? doubt_clock(doubt, outcome)
                            : contents.notes.push_back(doubt + ", so " + outcome);
    } else if (rows.least_error > trusted_error_max && !options_.clock_error) {
      doubt_clock(
          fmt::format(
              "the samples of '{}' give no second, and the capture's clock is {} from theirs", name,
              describe_duration(rows.least_error)),
          "each is put in the nearest second");
    }
  }

  void add(Recording recording) {
    if (recording.size() == 0) return;
    repeats += drop_repeats(recording);
    std::vector<std::size_t>& namesakes = places_[recording.station];
    for (const std::size_t place : namesakes) {
      Recording& first = contents.recordings[place];
      if (!is_copy(first, recording)) continue;
      first.times.insert(first.times.end(), recording.times.begin(), recording.times.end());
      first.flags.insert(first.flags.end(), recording.flags.begin(), recording.flags.end());
      first.values.insert(first.values.end(), recording.values.begin(), recording.values.end());
      first.capture.copies.push_back(recording.sensor.tags);
      repeats += drop_repeats(first);
      return;
    }
    namesakes.push_back(contents.recordings.size());
    recording.sensor.name = c37::numbered_name(recording.station, namesakes.size());
    contents.recordings.push_back(std::move(recording));
  }

  const FileOptions& options_;
  std::map<std::string, std::vector<std::size_t>> places_;  // In the contents, by name.
};

}  // namespace

Result<Contents> read_capture(ByteSpan file, const FileOptions& options) {
  Port port{{.scl = options.scl,
             .rate = options.sample_rate,
             .is_capture = true,
             .has_unchecked_clock = !options.clock_error}};
  Decoder decoder([](const Stream&) { return std::make_unique<CapturedRows>(); });
  Arrival last{.lead = -options.clock_error.value_or(0s)};
  SensorTime began = SensorTime::max();
  std::uint64_t number = 0;
  Duration leap{};
  std::string first_damage;
  TRY(read_packets(file, [&](int link_type, ByteSpan bytes, Instant captured) {
    ++number;
    if (leap == 0s && captured < last.at - reordering_max &&
        LeapSecond::midnight_near(Arrival{captured, last.lead}.time())) {
      leap = 1s;
      last.lead -= leap;
    }
    captured += leap;
    last.at = std::max(last.at, captured);
    began = std::min(began, last.time());
    port.leap.follow(Arrival{captured, last.lead}.time(), last.lead);
    const std::optional<LinkFrame> frame = open_link(link_type, bytes);
    if (frame && is_iec61850(*frame)) decoder.take(*frame, {captured, last.lead}, port);
    if (port.damaged > 0 && first_damage.empty())
      first_damage = fmt::format("packet {}, {}", number, port.last_damage);
  }));

  Collector collector(options);
  for (const auto& stream : decoder.streams()) {
    if (stream->identity.protocol == Protocol::goose) stream->tick(last);
    collector.add(*stream);
  }
  Contents& contents = collector.contents;
  for (Recording& recording : contents.recordings) recording.capture.span = {began, last.time()};
  const auto note = [&](std::uint64_t count, const std::string& what) {
    if (count > 0) contents.notes.push_back(fmt::format("{}, left out: {}", what, count));
  };
  note(port.damaged, "damaged frames of IEC 61850 (the first is " + first_damage + ")");
  note(port.dropped, "samples or frames of IEC 61850 that could not be timed or read");
  note(collector.repeats, "samples that came again");
  if (leap != 0s && !contents.recordings.empty())
    contents.notes.emplace_back(
        "its clock steps back for a leap second, whose rows are flagged so");
  if (!decoder.streams().empty()) contents.flags_used = {"--scl", "--clock-error"};
  return std::move(contents);
}

}  // namespace freezeframe::formats::iec61850
