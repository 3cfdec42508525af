// What Sampled Values and GOOSE have in common: a stream of frames that becomes one sensor.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "formats/iec61850/leap_second.h"
#include "formats/iec61850/scl.h"
#include "wire/quality.h"

namespace freezeframe::formats::iec61850 {

// The device's word of a record. Its lower 14 bits are those of any of the record's quality words.
namespace status {
constexpr std::uint32_t qualities = 0x3FFFU << flag::device_shift;
constexpr std::uint32_t local_clock = 0x4000U << flag::device_shift;  // Of a sample.
constexpr std::uint32_t no_clock = 0x8000U << flag::device_shift;     // Likewise.
constexpr std::uint32_t silent = 0x4000U << flag::device_shift;  // Of GOOSE: it is no longer heard.
constexpr std::uint32_t observed = 0x8000U << flag::device_shift;  // It is timed by its listener.
}  // namespace status

constexpr std::uint32_t flags_of_qualities(std::uint32_t any) {
  return (any << flag::device_shift & status::qualities) |
         (is_bad_quality(any) ? flag::bad_data : 0);
}

// What a user has said of the streams of one interface, or of one capture.
struct PortOptions {
  SclPtr scl;
  std::vector<std::string> streams;  // Globs. With none, all are wanted.
  std::uint32_t rate = 0;            // Of Sampled Values that do not give theirs.
  double nominal_hertz = 0;          // Likewise.
  bool is_capture = false;           // So no sample is the worse for waiting.
  bool has_unchecked_clock = false;  // It may be off by any amount.

  bool wants(std::string_view id) const;
};

struct Port {
  PortOptions options;
  std::size_t number = 0;     // For its owner.
  std::uint64_t damaged = 0;  // Frames.
  std::uint64_t dropped = 0;  // Samples or frames that could not be timed, or found no room.
  std::string last_damage;    // Who sent the last such frame, and what was wrong with it.
  boost::unordered_flat_map<std::uint64_t, bool> wanted;  // By the hash of a stream's id.
  LeapSecond leap;
};

// Frames that differ in any of this are never read as one stream, whatever their destinations. It
// is stored, so new fields go at the end.
struct Identity {
  Protocol protocol = Protocol::sv;
  std::uint16_t app_id = 0;
  std::uint32_t revision = 0;
  std::uint64_t sender = 0;
  std::uint64_t shape = 0;  // The size of a sample, or a hash of the kinds of a GOOSE's entries.
  bool simulated = false;
  std::uint64_t destination = 0;  // Zero unless its SCL file tells it from another only by that.
  bool operator==(const Identity&) const = default;
};

std::string format_mac(std::uint64_t address);

class Stream;

// Takes the records of one stream. It is destroyed when that ends.
class Sink {
 public:
  virtual ~Sink() = default;

  // Comes before the first record, and whenever the stream's `sensor` may have changed.
  virtual void on_described(const Stream& stream) = 0;

  // The next record does not follow on from the last, since another listener heard one of them.
  virtual void on_break() {}

  // Gives room for the record's values, to be filled at once; or null.
  virtual std::uint8_t* add(SensorTime time, Instant arrival, std::uint32_t flags) = 0;

  // The same, for a change from before the stream's first frame. An earlier listener may know
  // better.
  virtual std::uint8_t* add_hearsay(SensorTime time, Instant arrival, std::uint32_t flags) {
    return add(time, arrival, flags);
  }

  // The last so many records, whose times lie in that span, were timed by a rate that was false.
  virtual void on_mistimed(std::size_t /*count*/, SensorTime /*first*/, SensorTime /*last*/) {}

  // Records whose times lie in that span may be in the wrong second, though they are not marked.
  virtual void on_seconds_in_doubt(SensorTime /*first*/, SensorTime /*last*/) {}

  // From the next record on, some may be whole seconds later than their times. They are marked.
  virtual void on_second_unknown(SensorTime /*first*/) {}
};

// When a frame came: by any steady clock, and how far the time of day is ahead of that.
struct Arrival {
  Instant at;
  Duration lead{};

  SensorTime time() const { return SensorTime{at.time_since_epoch() + lead}; }
};

class Stream {
 public:
  Stream(Identity given, std::string_view name, Port& first_port)
      : identity(given), id(name), port(&first_port) {}
  virtual ~Stream() = default;

  // Every frame that came by then has been taken.
  virtual void tick(Arrival now) = 0;

  // No more frames will come.
  virtual void finish() {}

  std::string name() const;
  Scl::Found find_block(std::uint64_t sent_to) const;

  // Whether its SCL file says the same of a frame that is sent there as of its first.
  bool is_also_sent_to(std::uint64_t other);

  const Identity identity;
  const std::string id;
  Port* port;  // Whose options describe it.
  std::unique_ptr<Sink> sink;
  std::uint64_t destination = 0;  // Of its first frame. Zero if the link does not show it.

  SensorSpec sensor;         // Empty until it has been described.
  bool described = false;    // By its port's present options.
  std::string trouble;       // Why it is not recorded, or not as its SCL has it.
  std::uint64_t frames = 0;  // Each sample counts as one.
  std::uint64_t repeats = 0;
  Instant first_arrival;
  Instant last_arrival;

 protected:
  // Starts `sensor` afresh, with no channels. Gives the SCL's block if that is of this revision and
  // is sound. If there is one that is not, `trouble` says so.
  const ControlBlock* begin_description();
  void distrust_scl(std::string_view why);

 private:
  std::uint64_t other_destination_ = 0;
};

}  // namespace freezeframe::formats::iec61850
