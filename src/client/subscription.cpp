#include <deque>
#include <future>

#include "base/fail.h"
#include "client/picture_size.h"
#include "client/timing.h"
#include "freezeframe/reader.h"
#include "reader/schedule.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// Pictures that may be ready and not yet taken. At 40,000 sensors each takes 3 MB.
constexpr std::size_t ready_max = 8;

// Nor are more asked for at once than fit in this. The reference load has room for 0.1 s of them.
constexpr std::size_t asked_bytes_max = 512 << 20;

std::size_t pictures_that_fit(std::size_t bytes) {
  return std::max<std::size_t>(asked_bytes_max / (1 + bytes), 1);
}

}  // namespace

std::size_t pictures_held_max(std::size_t bytes, double rate) {
  const double ahead = rate * std::chrono::duration<double>(timing::ahead_max).count();
  return std::min(pictures_that_fit(bytes), ready_max + 1 + static_cast<std::size_t>(ahead));
}

class Subscription::Impl {
 public:
  Impl(Reader& reader, reads::ReportSchedule schedule, Instant after, ReadOptions options)
      : reader_(reader),
        schedule_(schedule),
        options_(std::move(options)),
        next_(schedule.first_after(after)),
        asked_max_(pictures_that_fit(picture_bytes(*reader.dataset()))) {}

  Instant next_time() const { return schedule_.time_of(next_); }

  Result<TimedPicture> next(Duration wait) {
    ask_ahead();
    if (asked_.front().wait_for(std::min<Duration>(wait, 24h)) != std::future_status::ready) {
      return fail(ErrorCode::unstable, "{} is not stable yet",
                  format_instant(schedule_.instant_of(next_)));
    }
    Result<Picture> picture = asked_.front().get();
    if (!picture) {
      asked_.clear();  // The later ones have waited as long, and would fail one by one.
      return fail(std::move(picture.error()));
    }
    asked_.pop_front();
    asked_max_ =
        pictures_that_fit(picture_bytes(picture->records->size(), picture->records->values.size()));
    return TimedPicture{schedule_.time_of(next_++), std::move(*picture)};
  }

 private:
  Instant first_unasked() const { return schedule_.instant_of(next_ + std::ssize(asked_)); }

  void ask_ahead() {
    const Instant now = wall_now();
    if (!asked_.empty() && first_unasked() > now + timing::ahead_min) return;
    const bool behind = schedule_.instant_of(next_ + ready_max) < now;
    do {
      if ((behind && asked_.size() >= ready_max) || asked_.size() >= asked_max_) return;
      ask(first_unasked(), now);
    } while (first_unasked() <=
             now + (asked_.size() <= ready_max ? timing::few_ahead_max : timing::ahead_max));
  }

  void ask(Instant at, Instant now) {
    const auto promise = std::make_shared<std::promise<Result<Picture>>>();
    asked_.push_back(promise->get_future());
    ReadOptions options = options_;
    options.wait = std::min<Duration>(options.wait, 24h) + std::max(at - now, Duration{});
    reader_.async_at(at, options,
                     [promise](Result<Picture> done) { promise->set_value(std::move(done)); });
  }

  Reader& reader_;
  reads::ReportSchedule schedule_;
  ReadOptions options_;
  std::int64_t next_;
  std::size_t asked_max_;  // By the whole dataset, until a picture has shown how much is selected.
  std::deque<std::future<Result<Picture>>> asked_;  // From `next_` on.
};

Subscription::Subscription(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Subscription::~Subscription() = default;

Instant Subscription::next_time() const { return impl_->next_time(); }

Result<TimedPicture> Subscription::next(Duration wait) { return impl_->next(wait); }

Result<std::unique_ptr<Subscription>> Reader::subscribe(double rate, std::optional<Instant> from,
                                                        const ReadOptions& options) {
  if (options.is_with_late()) return fail(ErrorCode::usage, "a subscription is of the final view");
  const reads::ReportSchedule schedule = TRY(reads::ReportSchedule::of(rate));
  if (from && (*from <= beginning_of_time || *from >= end_of_time)) {
    return fail(ErrorCode::usage, "a subscription must start between the years 1823 and 2116");
  }
  return std::unique_ptr<Subscription>(new Subscription(
      std::make_unique<Subscription::Impl>(*this, schedule, from.value_or(wall_now()), options)));
}

}  // namespace freezeframe
