#include "frontend/triggers/watcher.h"

#include "base/fail.h"
#include "directory/triggers.h"
#include "frontend/report_stream.h"
#include "frontend/triggers/stretch.h"
#include "runtime/clock.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"
#include "text/time_text.h"

namespace freezeframe::triggers {

Result<> Connection::open() {
  const std::lock_guard lock(mutex_);
  if (reader) return {};
  admin = TRY(Admin::connect(cluster_file_, Role::reader, dataset));
  admin->set_patience(timing::patience);
  reader = TRY(Reader::connect(cluster_file_, dataset, 1));
  return {};
}

Watcher::Watcher(std::shared_ptr<Connection> connection, Trigger trigger,
                 std::filesystem::path file)
    : connection_(std::move(connection)),
      trigger_(std::move(trigger)),
      options_{.filter = trigger_.filter,
               .wait = timing::patience,
               .derive = trigger_.derive,
               .classes = trigger_.classes},
      file_(std::move(file)),
      thread_(std::bind_front(&Watcher::run, this)) {}

void Watcher::end() {
  thread_ = {};
  std::error_code ignored;
  std::filesystem::remove(file_, ignored);
}

void Watcher::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    Result<> outcome = check_more();
    if (outcome) outcome = tell_directory();
    // `status` shows a stall by itself, and nothing expires while the frontier stands still.
    const bool is_well = outcome || (is_stall(outcome.error()) && bursts_.empty());
    set_trouble(is_well ? lapse_ : outcome.error().message);
    if (!outcome || !is_behind_) std::this_thread::sleep_for(timing::check_every);
  }
}

void Watcher::start_at(Instant position) {
  stream_ = std::make_unique<EventStream>(*connection_->reader, position,
                                          std::vector{trigger_.condition}, options_);
}

// It goes by the frontier, and never by this machine's clock.
Result<> Watcher::check_more() {
  TRY(connection_->open());
  Reader& reader = *connection_->reader;
  if (!stream_) {
    const Result<Instant> saved = parse_instant(read_whole_file(file_).value_or(""));
    start_at(std::max(trigger_.noted_through, saved.value_or(beginning_of_time)));
  }
  const Instant from = stream_->position();
  const Instant stable = TRY(reader.stable(options_));
  const Instant to = end_of_stretch(*reader.fetch_dataset(), from, stable);
  is_behind_ = from < to && to < stable;
  Result<> read = stream_->read_to(to, [this](std::span<const Event> events) -> Result<> {
    for (const Event& event : events) add(event);
    return {};
  });
  has_read_ = has_read_ || read;
  if (read) lead_ = 0s;
  if (!read && read.error().code == ErrorCode::not_found)
    start_at(to);  // Its sensors may yet come.
  if (read || read.error().code != ErrorCode::expired) return read;

  const Duration retention = reader.fetch_dataset()->retention.value_or(stable - from);
  // The retention moves on too, so each further try leaves it a greater lead.
  lead_ = std::min(2 * lead_ + timing::check_every, retention);
  start_at(std::min(stable, std::max(from, stable - retention) + lead_));
  const std::string span =
      fmt::format("{} to {}", format_instant(from), format_instant(stream_->position()));
  log_event(Level::warning, "trigger_skipped", {{"trigger", trigger_.name}, {"span", span}});
  // While this node was down, the others watched.
  if (has_read_) lapse_ = span + " expired before this node had checked it";
  return read;
}

void Watcher::add(const Event& event) {
  if (!event.begins) return;
  if (bursts_.empty() || event.stamp - bursts_.back().last > trigger_.before + trigger_.after) {
    if (bursts_.size() > 2 * directory::trigger_holds_max) return;  // The trigger is full by then.
    bursts_.emplace_back();
  }
  auto& [firings, last] = bursts_.back();
  last = event.stamp;
  if (firings.size() < directory::hold_firings_max)
    firings.push_back({event.sensor->id, event.channel->name, event.stamp, event.value});
}

// Only after a read that has succeeded, so that the firings of one stamp are never told in parts.
Result<> Watcher::tell_directory() {
  if (!bursts_.empty() && steady_now() >= tell_at_) {
    tell_at_ = steady_now() + timing::tell_every;
    for (; !bursts_.empty(); bursts_.erase(bursts_.begin())) {
      TRY(connection_->admin->change(
          NoteFirings{connection_->dataset, connection_->life, trigger_.id, bursts_.front()}));
    }
  }
  if (bursts_.empty() && steady_now() >= save_at_) {
    save_at_ = steady_now() + timing::save_every;
    // Without the file, a restart only checks more again.
    std::ignore = replace_whole_file(file_, format_instant(stream_->position()));
  }
  return {};
}

void Watcher::set_trouble(const std::string& why) {
  const std::string line = why.substr(0, why.find('\n'));
  const std::lock_guard lock(mutex_);
  if (std::exchange(trouble_, line).empty() && !line.empty())
    log_event(Level::warning, "trigger_trouble", {{"trigger", trigger_.name}, {"why", line}});
}

std::string Watcher::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

}  // namespace freezeframe::triggers
