// All that is said beside an answer: what it leaves out, and which of its values may be wrong. The
// commands, HTTP, Python and SQL say the same.
#pragma once

#include <set>

#include "freezeframe/reader.h"

namespace freezeframe {

struct Notice {
  std::string_view kind;  // Such as "start", "gaps", "in_doubt", "pairing" or "late".
  std::string text;       // A sentence for people.
  // All that it is about. Empty if it names none, as when the check could not be made.
  std::vector<std::string> sensors;
  std::optional<std::size_t> count;  // Of what it is about, unless the check could not be made.
  std::optional<Error> stall;        // Only for a server: the span itself cannot be read now.
  bool counts_spans = false;         // And not sensors.
};

// Whose options a notice names: `--with-late`, or `with_late`. A server looks before it
// answers, so it spends less time, and stops at a stall.
enum class Caller { command, library, server };

// These never fail: the answer matters more. `conditions` are those of a read of events.
std::vector<Notice> find_notices(Reader& reader, Instant from, Instant to,
                                 const ReadOptions& options,
                                 std::span<const std::string> conditions, Caller caller);

// The picture is one that this reader gave with these options.
std::vector<Notice> find_notices(Reader& reader, const Picture& picture, const ReadOptions& options,
                                 Caller caller);

// For the pictures at each `step` of a span, or else for its matrix. Both also show records from
// before the span.
std::vector<Notice> find_series_notices(Reader& reader, Instant from, Instant to,
                                        std::optional<Duration> step, const ReadOptions& options,
                                        Caller caller);

// Those that a summary has, besides its span's.
std::vector<Notice> find_summary_notices(Reader& reader, Instant from, Instant to,
                                         const ReadOptions& options, Caller caller);

// For a listing of gaps, which has no row for a sensor whose records are all late.
std::vector<Notice> find_notices_beside_gaps(Reader& reader, Instant from, Instant to,
                                             const ReadOptions& options, Caller caller);

// For a listing of the late log.
std::vector<Notice> find_late_log_notices(const Reader& reader, Instant from, Instant to,
                                          const ReadOptions& options);

// For a series of pictures, which cannot wait for requests. It names each sensor once that is in
// doubt, and once that is from before a lost span.
class DoubtsInSeries {
 public:
  // A line or two for people, or empty. `latest` is the reader's catalogue.
  std::string news_in(Instant at, const Records& picture,
                      const std::shared_ptr<const Dataset>& latest);

 private:
  std::string news_of_losses(Instant at, const Records& picture);

  std::shared_ptr<const Dataset> dataset_;
  std::vector<const Sensor*> doubted_;  // Those of it that have any span in doubt.
  std::set<SensorId> named_;
  Instant named_lost_through_ = beginning_of_time;
};

}  // namespace freezeframe
