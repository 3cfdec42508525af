#include "frontend/triggers/outbox.h"

#include <map>

#include "base/fail.h"
#include "frontend/triggers/timing.h"
#include "runtime/threads.h"

namespace freezeframe::triggers {
namespace {

// About 300 KB.
constexpr std::size_t notices_in_a_post = 1000;

Result<> send_again(Recipient& recipient, AlarmNotices notices, bool only_firing) {
  if (only_firing) notices = TRY(recipient.find_firing(std::move(notices)));
  for (std::span<const AlarmNotice> left = notices; !left.empty();) {
    const std::size_t count = std::min(left.size(), notices_in_a_post);
    TRY(recipient.post(left.first(count)));
    left = left.subspan(count);
  }
  return {};
}

}  // namespace

Outbox::Outbox(std::vector<std::unique_ptr<Recipient>> recipients) {
  for (auto& each : recipients) lines_.push_back({std::move(each)});
}

std::size_t Outbox::add(AlarmNotices notices) {
  const std::lock_guard lock(mutex_);
  if (lines_.empty() || notices.empty()) return 0;
  // What has only just come is not waiting yet.
  const std::size_t before = waiting_.size();
  if (before > size_max_) {
    waiting_ = only_last_before(added_);
    size_max_ = std::max(waiting_max, 2 * waiting_.size());
  }
  const std::size_t dropped = before - waiting_.size();
  for (AlarmNotice& notice : notices) waiting_.push_back({added_++, std::move(notice)});
  changed_.notify_all();
  return dropped;
}

void Outbox::allow(bool is_allowed) {
  const std::lock_guard lock(mutex_);
  start_threads();
  if (std::exchange(is_allowed_, is_allowed) != is_allowed) changed_.notify_all();
}

void Outbox::repeat(AlarmNotices notices, bool only_firing) {
  if (notices.empty()) return;
  const std::lock_guard lock(mutex_);
  const auto shared =
      std::make_shared<const Repeat>(Repeat{std::move(notices), only_firing, added_});
  for (Line& line : lines_) line.repeat = shared;
  changed_.notify_all();
}

void Outbox::close(Duration patience) {
  const std::lock_guard lock(mutex_);
  start_threads();
  is_allowed_ = true;
  closes_at_ = std::chrono::steady_clock::now() + patience;
  changed_.notify_all();
}

bool Outbox::has_ended() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(
      lines_, [](const Line& line) { return line.has_ended || !line.thread.joinable(); });
}

void Outbox::request_stop() {
  std::vector<std::stop_source> threads;
  threads.reserve(lines_.size());
  std::unique_lock lock(mutex_);
  for (Line& line : lines_) threads.push_back(line.thread.get_stop_source());
  lock.unlock();
  for (std::stop_source& each : threads) each.request_stop();
}

bool Outbox::has_waiting() const {
  const std::lock_guard lock(mutex_);
  return !waiting_.empty();
}

// One that is down for good must not make the file long, so of what another has taken it is owed
// only how each sensor stands.
AlarmNotices Outbox::owed() const {
  const std::lock_guard lock(mutex_);
  AlarmNotices notices;
  if (lines_.empty()) return notices;
  for (Waiting& each : only_last_before(std::ranges::max_element(lines_, {}, &Line::next)->next))
    notices.push_back(std::move(each.notice));
  return notices;
}

std::string Outbox::trouble() const {
  const std::lock_guard lock(mutex_);
  for (const Line& line : lines_) {
    if (!line.trouble.empty()) return "it cannot notify an Alertmanager: " + line.trouble;
  }
  return {};
}

void Outbox::start_threads() {
  for (Line& line : lines_) {
    if (line.thread.joinable()) continue;
    Result<std::jthread> started =
        start_thread(std::bind_front(&Outbox::serve, this, std::ref(line)));
    line.trouble = started ? "" : started.error().message;
    if (started) line.thread = std::move(*started);
  }
}

void Outbox::serve(Line& line, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  // Notices that are withheld must not let other alerts run out.
  const auto is_to_repeat = [&] {
    return line.repeat &&
           (line.next >= line.repeat->after || (line.repeat->only_firing && !is_allowed_));
  };
  const auto has_work = [&] {
    return closes_at_ || is_to_repeat() || (is_allowed_ && line.next < added_);
  };
  while (changed_.wait(lock, stop, has_work) && !stop.stop_requested()) {
    if (closes_at_ && (line.next == added_ || std::chrono::steady_clock::now() > *closes_at_))
      break;
    Result<> sent;
    if (is_to_repeat()) {
      const std::shared_ptr<const Repeat> repeat = std::exchange(line.repeat, nullptr);
      lock.unlock();
      sent = send_again(*line.recipient, repeat->notices, repeat->only_firing);
      lock.lock();
    } else {
      sent = send_waiting(line, lock);
    }
    line.trouble = sent ? "" : sent.error().message;
    if (sent) continue;
    line.repeat = nullptr;  // It would be out of date by the time that it got through.
    changed_.wait_for(lock, stop, timing::check_every, [] { return false; });
  }
  line.has_ended = true;
}

Result<> Outbox::send_waiting(Line& line, std::unique_lock<std::mutex>& lock) {
  std::uint64_t end = line.repeat ? line.repeat->after : added_;
  AlarmNotices notices;
  for (auto each = std::ranges::lower_bound(waiting_, line.next, {}, &Waiting::number);
       each != waiting_.end() && each->number < end; ++each) {
    notices.push_back(each->notice);
    if (notices.size() == notices_in_a_post) end = each->number + 1;
  }
  lock.unlock();
  Result<> posted = notices.empty() ? Result<>() : line.recipient->post(notices);
  lock.lock();
  if (posted) line.next = end;
  forget_taken();
  return posted;
}

void Outbox::forget_taken() {
  const std::uint64_t next = std::ranges::min_element(lines_, {}, &Line::next)->next;
  while (!waiting_.empty() && waiting_.front().number < next) waiting_.pop_front();
}

std::deque<Outbox::Waiting> Outbox::only_last_before(std::uint64_t number) const {
  std::map<SensorId, std::uint64_t> last;
  for (const Waiting& each : waiting_) {
    if (each.number < number) last[each.notice.sensor] = each.number;
  }
  std::deque<Waiting> kept;
  std::ranges::copy_if(waiting_, std::back_inserter(kept), [&](const Waiting& each) {
    return each.number >= number || last.at(each.notice.sensor) == each.number;
  });
  return kept;
}

}  // namespace freezeframe::triggers
