#include "frontend/report_stream.h"

#include "base/fail.h"
#include "base/host.h"
#include "freezeframe/extent.h"
#include "runtime/clock.h"

namespace freezeframe {
namespace {

constexpr Duration look_up_every = 250ms;

// An archive is given from its first record, unless the caller says otherwise. That record's
// device may have rounded its time up by this much.
constexpr Duration rounding_max = 1ms;

}  // namespace

bool is_stall(const Error& error) {
  return error.code == ErrorCode::unstable || error.code == ErrorCode::unavailable ||
         error.code == ErrorCode::overloaded;
}

Result<ReportStream> ReportStream::open(Reader& reader, const Options& options) {
  ReportStream stream;
  std::optional<Instant> from = options.from;
  if (reader.dataset()->archive) {
    const Extent extent = TRY(find_extent(reader, {}, options.read.wait));
    stream.last_record_ = extent.last.value_or(beginning_of_time);
    if (!from && extent.first) from = *extent.first - rounding_max;
    if (options.from) stream.given_through_ = *options.from;
  }
  stream.subscription_ = TRY(reader.subscribe(options.rate, from, options.read));
  stream.wait_ = options.read.wait;
  stream.gives_up_ = options.gives_up;
  return stream;
}

Result<std::optional<TimedPicture>> ReportStream::next(const Waiting& waiting) {
  if (given_through_ >= last_record_) return std::optional<TimedPicture>();
  const Instant due = std::max(wall_now(), subscription_->next_time());
  for (;;) {
    Result<TimedPicture> report = subscription_->next(look_up_every);
    if (report) {
      given_through_ = report->picture.at;
      return std::optional(std::move(*report));
    }
    const Error& error = report.error();
    if (!is_stall(error)) return fail(error);
    const bool overdue = wall_now() - due >= wait_;
    if (overdue && gives_up_) return fail(error);
    TRY(waiting(overdue ? std::optional(error) : std::nullopt));
  }
}

}  // namespace freezeframe
