#include "frontend/triggers/watcher.h"

#include <sstream>

#include "base/fail.h"
#include "client/event_walk.h"
#include "directory/triggers.h"
#include "frontend/report_stream.h"
#include "frontend/triggers/alarm.h"
#include "frontend/triggers/timing.h"
#include "frontend/triggers/unfollowed.h"
#include "runtime/clock.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"
#include "runtime/threads.h"
#include "text/time_text.h"

namespace freezeframe::triggers {
namespace {

std::unique_ptr<Alarm> alarm_of(const Trigger& trigger, const std::string& dataset,
                                const std::filesystem::path& file) {
  const std::optional<AlarmRule> rule = AlarmRule::in(trigger.condition);
  return rule ? std::make_unique<Alarm>(*rule, trigger.name, dataset, file) : nullptr;
}

}  // namespace

std::unique_ptr<reads::EventWalk> walk_for(const Trigger& trigger, Reader& reader, Instant from,
                                           Duration wait) {
  const std::optional<AlarmRule> rule = AlarmRule::in(trigger.condition);
  auto walk = std::make_unique<reads::EventWalk>(
      reader, from, rule ? rule->conditions() : std::vector{trigger.condition},
      ReadOptions{.filter = trigger.filter,
                  .wait = wait,
                  .derive = trigger.derive,
                  .classes = trigger.classes},
      reads::EventWalk::Manner::watching);
  if (rule) walk->give_every_first_value();
  return walk;
}

Result<> Connection::open() {
  const std::lock_guard lock(mutex_);
  if (reader) return {};
  admin = TRY(Admin::connect(cluster_file_, Role::reader, dataset));
  admin->set_patience(timing::patience);
  admin->hold_only(std::make_shared<directory::Wishes>(CatalogUse::minimal));
  reader = TRY(Reader::connect(cluster_file_, dataset, 1));
  return {};
}

// Watchers must not queue up behind a silent directory, since a node's stop waits for each.
Result<> Connection::note(const DatasetHead& head, const Trigger& trigger,
                          const NoteFirings::Progress& progress, ProgressNotes::Urgency urgency) {
  const std::unique_lock lock(noting_, std::try_to_lock);
  if (!lock) return fail(ErrorCode::overloaded, "the directory has yet to answer");
  return notes_.take(head, trigger, progress, urgency, steady_now(), [this](auto all) {
    return admin->change(NoteFirings{.dataset = dataset, .life = life, .progress = std::move(all)});
  });
}

Watcher::Watcher(std::shared_ptr<Connection> connection, Trigger trigger,
                 std::filesystem::path file)
    : connection_(std::move(connection)),
      trigger_(std::move(trigger)),
      options_{.filter = trigger_.filter, .wait = timing::patience, .classes = trigger_.classes},
      file_(std::move(file)),
      scouts_(*connection_),
      alarm_(alarm_of(trigger_, connection_->dataset, file_)),
      moved_at_(steady_now()),
      level_at_(moved_at_) {}

bool Watcher::start() {
  if (thread_.joinable()) return true;
  Result<std::jthread> started = start_thread(std::bind_front(&Watcher::run, this));
  if (started) {
    thread_ = std::move(*started);
  } else {
    set_trouble(started.error().message);
  }
  return thread_.joinable();
}

Watcher::~Watcher() = default;

void Watcher::request_stop() {
  thread_.request_stop();
  if (alarm_) alarm_->outbox().request_stop();
}

bool Watcher::has_ended() const { return !alarm_ || alarm_->outbox().has_ended(); }

void Watcher::end(bool is_dropped) {
  thread_ = {};
  if (is_dropped && alarm_ && walk_) {
    alarm_->clear_all(walk_->position());
  } else {
    request_stop();
  }
  std::error_code ignored;
  std::filesystem::remove(file_, ignored);
}

void Watcher::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    is_behind_ = false;
    const Result<> turn = take_turn();
    if (turn && !is_behind_) look_for_unfollowed();
    set_trouble(trouble_after(turn));
    // Only a walk through all that came before can tell whether an alarm is raised.
    if (walk_ && logged_ != nullptr && !alarm_) {
      if (!is_behind_ && walk_->awaits_new_kin())
        scouts_.check_named(*logged_, walk_->position(), stop);
      scouts_.take_turn(*dataset_, *logged_, walk_->position(), stop);
    }
    if (!turn || !is_behind_) std::this_thread::sleep_for(timing::check_every);
  }
}

// It goes by the frontier, and never by this machine's clock.
Result<> Watcher::take_turn() {
  TRY(connection_->open());
  TRY(fetch());
  const Instant noted = logged_->noted_through;
  if (!walk_)
    start_at(alarm_ ? alarm_->resume(*logged_, *dataset_) : std::max(noted, saved_position()));
  // The other nodes have gone on meanwhile. An alarm needs to know what they have found.
  if (!alarm_ && noted > walk_->position() + timing::stretch_min) start_at(noted);
  const Result<Instant> stable = walk_->stable();
  // A span that was passed is logged before any later firing, which would close the log to it.
  Result<> checked = !stable       ? fail(stable.error())
                     : has_passed_ ? Result<>()
                                   : check_more(*stable);
  if (alarm_) alarm_->post(walk_->position(), noted, [this] { return ask_noted(); });
  if (!bursts_.empty() && steady_now() >= tell_at_) {
    TRY(tell_firings(stable.value_or(walk_->position())));
    TRY(fetch());
  }
  if (bursts_.empty()) TRY(tell_progress());
  return checked;
}

Result<Instant> Watcher::ask_noted() {
  const CatalogPtr catalog = TRY(connection_->admin->current_catalog());
  const Dataset& dataset = *TRY(catalog->dataset(connection_->dataset));
  const auto found = std::ranges::find(dataset.triggers, trigger_.id, &Trigger::id);
  return found != dataset.triggers.end() && dataset.life == connection_->life ? found->noted_through
                                                                              : end_of_time;
}

// The file also has the last firing that was told. If the directory has lost that, it is found
// again.
Instant Watcher::saved_position() {
  std::string position;
  std::string told;
  std::istringstream(read_whole_file(file_).value_or("")) >> position >> told;
  const Instant last = parse_instant(told).value_or(beginning_of_time);
  if (last > logged_->noted_through) return beginning_of_time;
  last_told_ = last;
  return parse_instant(position).value_or(beginning_of_time);
}

Result<> Watcher::fetch() {
  dataset_ = connection_->reader->fetch_dataset();
  const auto found = std::ranges::find(dataset_->triggers, trigger_.id, &Trigger::id);
  logged_ = found != dataset_->triggers.end() ? &*found : nullptr;
  if (logged_ != nullptr) return {};
  return fail(ErrorCode::unavailable, "the directory has not given a catalogue that has it");
}

// A read that failed part-way may have given firings which the new one will give again.
void Watcher::start_at(Instant position) {
  std::erase_if(bursts_, [&](const auto& burst) { return burst.firings.front().stamp > position; });
  if (!bursts_.empty() && bursts_.back().last > position) {
    auto& [firings, last] = bursts_.back();
    last = std::erase_if(firings, [&](const Firing& each) { return each.stamp > position; }) > 0
               ? firings.back().stamp
               : position;
  }
  if (alarm_ && walk_) alarm_->skip_span(walk_->position(), *logged_, *dataset_);
  resets_ = {};
  walk_ = walk_for(trigger_, *connection_->reader, position, timing::patience);
}

Result<> Watcher::check_more(Instant stable) {
  const Instant from = walk_->position();
  Instant to =
      from + std::clamp(stable - from, Duration(), std::max(stretch_, timing::stretch_min));
  for (const auto& [after, through] : dataset_->lost_spans()) {
    if (from < after) to = std::min(to, after);
    if (from < after || from >= through) continue;
    start_at(through);
    has_passed_ = true;
    return {};
  }
  const Uptime began = steady_now();
  if (const Result<> late = check_backlogs(from, to); !late) {
    stretch_ = {};
    return meet(late.error(), stable);
  }
  const Result<> read = read_to(to);
  stretch_ = read && steady_now() < began + timing::check_every ? 2 * (to - from) : Duration();
  if (!read) return meet(read.error(), stable);
  is_behind_ = to < stable;
  lead_ = 0s;
  return {};
}

Result<> Watcher::read_to(Instant to) {
  const auto fire = [this](const Event& event) { add_firing(event, *logged_, bursts_); };
  if (alarm_) return alarm_->read_to(*walk_, to, *dataset_, fire);
  return walk_->read_to(to, [&](std::span<const Event> events) -> Result<> {
    for (const Event& event : events) fire(event);
    return {};
  });
}

// Before the walk goes on, so that one position is the progress of both.
Result<> Watcher::check_backlogs(Instant from, Instant to) {
  from = std::max(from, backlogs_through_);
  if (!trigger_.with_late || from >= to) return {};
  LateResets resets = resets_;
  for (auto& burst : TRY(find_late_firings(*connection_->reader, trigger_, from, to, resets))) {
    TRY(connection_->admin->change(NoteFirings{.dataset = connection_->dataset,
                                               .life = connection_->life,
                                               .burst = std::move(burst),
                                               .late_of = trigger_.id,
                                               .logged = to,
                                               .looks_back = walk_->looks_back()}));
    late_told_ = to;
  }
  backlogs_through_ = to;
  resets_ = std::move(resets);
  return {};
}

// Whatever is tried again stays unchecked, and so does not expire.
Result<> Watcher::meet(const Error& error, Instant stable) {
  switch (error.code) {
    case ErrorCode::expired:
      if (logged_->noted_through <= walk_->position()) return pass_expired(stable);
      start_at(logged_->noted_through);
      return {};
    // These pass by themselves.
    case ErrorCode::unstable:
    case ErrorCode::unavailable:
    case ErrorCode::overloaded:
    // These need an operator, who may bring a disk back, renew a credential or drop the trigger.
    case ErrorCode::lost:
    case ErrorCode::damaged:
    case ErrorCode::no_space:
    case ErrorCode::denied:
    case ErrorCode::usage:
    case ErrorCode::not_found:
    case ErrorCode::invalid:
    case ErrorCode::mismatch:
    case ErrorCode::unsafe:
    case ErrorCode::rejected:
    case ErrorCode::failed:
      break;
  }
  return fail(error);
}

// A full disk did not wait. It goes on deleting, so each further try leaves it a greater lead.
Result<> Watcher::pass_expired(Instant stable) {
  const Instant from = walk_->position();
  Instant kept = std::max(stable, from);
  for (Instant gone = from + lead_; kept - gone > 1ms;) {
    const Instant middle = gone + (kept - gone) / 2;
    (TRY(is_kept(middle)) ? kept : gone) = middle;
  }
  if (kept == from) return {};
  lead_ = std::min<Duration>(2 * lead_ + 10ms, kept - from);
  missed_.push_back({from, kept});
  has_passed_ = is_behind_ = true;
  start_at(kept);
  return {};
}

Result<bool> Watcher::is_kept(Instant at) {
  Reader& reader = *connection_->reader;
  ReadOptions watched = options_;
  watched.sensors = reader.dataset()->select(options_.filter);
  const Result<Picture> picture = reader.at(at, watched);
  if (picture || reads::is_gone(picture)) return picture.has_value();
  return fail(picture.error());
}

// Only what a whole read has covered, so that the firings of one stamp are never told in parts.
Result<> Watcher::tell_firings(Instant stable) {
  tell_at_ = steady_now() + timing::tell_every;
  for (; !bursts_.empty() && bursts_.front().last <= walk_->position();
       bursts_.erase(bursts_.begin())) {
    NoteFirings note{connection_->dataset, connection_->life, trigger_.id, bursts_.front()};
    note.looks_back = walk_->looks_back();
    if (note.burst.last <= logged_->noted_through) continue;
    // A full disk may have taken the span while the directory was out.
    const Instant start = note.burst.firings.front().stamp - trigger_.before;
    if (dataset_->retention && stable - start > *dataset_->retention && !TRY(is_kept(start)))
      note.progress = {{.missed = {{start, note.burst.last}}}};
    TRY(connection_->admin->change(note));
    last_told_ = note.burst.last;
  }
  return {};
}

Result<> Watcher::tell_progress() {
  using enum ProgressNotes::Urgency;
  // A full trigger logs no firing, and no node must find those again once it has room.
  auto urgency = last_told_ <= logged_->noted_through      ? by_retention
                 : directory::is_full(*logged_, *dataset_) ? soon
                                                           : now;
  // Nor those of late records, once their hold is dropped.
  if (walk_->looks_back() > std::max(logged_->looks_back, logged_->before) ||
      late_told_ > logged_->noted_through)
    urgency = std::max(urgency, soon);
  // Nor must a node that comes back post old notices, or a new one miss what is raised.
  if (alarm_ && alarm_->last_notice() >= logged_->noted_through) urgency = std::max(urgency, soon);
  if (has_passed_) urgency = now;
  const Duration looks_back = walk_->watches_any() ? walk_->looks_back() : logged_->looks_back;
  TRY(connection_->note(*dataset_, *logged_,
                        {trigger_.id, walk_->position(), looks_back, missed_,
                         alarm_ ? alarm_->raised_for_the_log() : std::nullopt},
                        urgency));
  for (const auto& [from, to] : std::exchange(missed_, {})) {
    const bool is_listed = !logged_->missed.empty() && logged_->missed.back().through > from;
    if (to <= logged_->noted_through && !is_listed) continue;  // Another node had checked it.
    log_event(Level::warning, "trigger_skipped",
              {{"trigger", trigger_.name},
               {"span", fmt::format("{} to {}", format_instant(from), format_instant(to))}});
  }
  has_passed_ = false;
  if (alarm_) {
    alarm_->save(walk_->position());
  } else if (steady_now() >= save_at_) {
    save_at_ = steady_now() + timing::save_every;
    // Without the file, a restart only checks more again.
    const Instant told =
        std::max({std::min(last_told_, logged_->noted_through), late_told_, Instant()});
    std::ignore =
        replace_whole_file(file_, format_instant(walk_->position()) + " " + format_instant(told));
  }
  return {};
}

// The last finding stands while the cluster cannot tell.
void Watcher::look_for_unfollowed() {
  if (steady_now() < look_for_unfollowed_at_) return;
  Trigger plain = trigger_;
  if (alarm_) plain.condition = alarm_->rule().where;
  unfollowed_ = describe_unfollowed(plain, *dataset_, *connection_->reader,
                                    {trigger_.noted_through, walk_->position()})
                    .value_or(unfollowed_);
  look_for_unfollowed_at_ = steady_now() + timing::look_for_unfollowed_every;
}

std::string Watcher::trouble_after(const Result<>& turn) {
  if (turn && std::exchange(moved_to_, walk_->position()) < walk_->position())
    moved_at_ = steady_now();
  if (!turn && !is_stall(turn.error())) return turn.error().message;
  if (alarm_ && !alarm_->trouble().empty()) return alarm_->trouble();
  if (steady_now() > moved_at_ + timing::stall_shown_after)
    return "it is held up, and so is the retention: " +
           (turn ? "the frontier stands still" : turn.error().message);
  if (!is_behind_) level_at_ = steady_now();
  if (steady_now() > level_at_ + timing::stall_shown_after)
    return fmt::format("it has checked only up to {}, and the retention waits for it",
                       format_instant(moved_to_));
  if (!walk_ || !walk_->misfit()) return unfollowed_;
  return walk_->misfit()->message;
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
