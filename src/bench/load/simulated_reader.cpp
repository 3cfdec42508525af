#include "bench/load/simulated_reader.h"

#include <sys/prctl.h>

#include <algorithm>

#include "base/fail.h"
#include "runtime/clock.h"
#include "runtime/scheduling.h"

namespace freezeframe::bench {
namespace {

constexpr Duration recheck_pause = 100ms;
constexpr Duration recheck_wait = 200ms;
constexpr Duration longest_sleep = 20ms;
constexpr unsigned roster_size = 3;

Selection sensors_of(const ReaderClass& kind, const Fleet& fleet) {
  std::vector<SensorIndex> sensors =
      fleet.matching(kind.kind == ReadKind::digest ? "*" : kind.sensors);
  std::erase_if(sensors, [&](SensorIndex sensor) {
    return !kind.dataset_class.empty() &&
           fleet[sensor].kind().dataset_class() != kind.dataset_class;
  });
  return std::make_shared<std::vector<SensorIndex>>(std::move(sensors));
}

}  // namespace

Elapsed ReadContext::now() const { return wall_now() - ids.origin(); }

void ReadContext::sleep_until(Elapsed time) const { std::this_thread::sleep_for(time - now()); }

ReadOptions ReadContext::options_for(const Selection& sensors) const {
  ReadOptions options;
  if (sensors->size() == fleet.size()) return options;
  options.sensors.emplace();
  for (const SensorIndex sensor : *sensors) options.sensors->push_back(ids.all()[sensor]);
  return options;
}

Result<std::unique_ptr<Reader>> SimulatedReader::connect(const std::string& cluster_file,
                                                         const std::string& dataset,
                                                         const ReaderClass& kind,
                                                         const Fleet& fleet) {
  std::unique_ptr<Reader> reader = TRY(Reader::connect(cluster_file, dataset));
  // Or else a late checker would make the reader wait for new memory, and that would count as lag.
  if (kind.watches_all()) {
    const std::chrono::duration<double> held = Checker::holds_pictures_for(fleet);
    reader->reserve_pictures(static_cast<std::size_t>(kind.rate * held.count()));
  }
  return reader;
}

SimulatedReader::SimulatedReader(std::unique_ptr<Reader> reader, const ReaderClass& kind, Dice dice,
                                 ReadContext context, Lags& lags)
    : kind_(kind),
      dice_(dice),
      context_(context),
      lags_(lags),
      matching_(sensors_of(kind, context.fleet)),
      popularity_(kind.subset > 0 ? matching_->size() : 0, kind.subset_skew),
      reader_(std::move(reader)),
      thread_(std::bind_front(&SimulatedReader::run, this)) {}

SimulatedReader::~SimulatedReader() {
  thread_ = {};
  reader_.reset();
}

ReadOptions SimulatedReader::options_for(const Selection& sensors) const {
  if (kind_.dataset_class.empty()) return context_.options_for(sensors);
  const bool takes_all = sensors == matching_ && kind_.sensors == "*";
  ReadOptions options = takes_all ? ReadOptions() : context_.options_for(sensors);
  options.classes = {kind_.dataset_class};
  return options;
}

bool SimulatedReader::done() const { return oldest_wanted() > forever / 2; }

Elapsed SimulatedReader::oldest_wanted() const {
  const Elapsed planned = next_due_.load() - kind_.age.most;
  const std::lock_guard lock(mutex_);
  return (unfinished_.empty() ? planned : std::min(planned, *unfinished_.begin())) - kind_.window;
}

void SimulatedReader::open(const Read& read) {
  const std::lock_guard lock(mutex_);
  unfinished_.insert(read.wanted.through);
}

void SimulatedReader::close(const Read& read) {
  const std::lock_guard lock(mutex_);
  unfinished_.erase(unfinished_.find(read.wanted.through));
}

void SimulatedReader::run(const std::stop_token& stop) {
  // A read that is sent late would be charged to the store.
  ::prctl(PR_SET_TIMERSLACK, 1);
  kind_.subscribe ? subscribe(stop) : ask(stop);
  for (next_due_ = forever; !stop.stop_requested() && !done();) {
    if (!send_next_recheck(forever)) std::this_thread::sleep_for(longest_sleep);
  }
}

// A subscription skips no report, so one that is refused is counted and then waited for again.
void SimulatedReader::subscribe(const std::stop_token& stop) {
  runtime::LivePriority priority;
  const Scenario& scenario = context_.fleet.scenario();
  const Instant origin = context_.ids.origin();
  ReadOptions options = options_for(matching_);
  options.wait = kind_.wait;
  const auto subscription = reader_->subscribe(kind_.rate, origin + scenario.first_read(), options);
  if (!subscription) return lags_.on_refusal(true, 0s, 0s, subscription.error());
  while (!stop.stop_requested() && (*subscription)->next_time() < origin + scenario.end()) {
    priority.review(steady_now());
    const Elapsed due = (*subscription)->next_time() - origin;
    next_due_ = due;
    while (send_next_recheck(context_.now())) continue;
    Result<TimedPicture> next =
        (*subscription)
            ->next(std::max(due - context_.now(), 0ns) + std::max(kind_.wait, longest_sleep));
    const Read read = draw(next ? next->picture.at - origin : due);
    open(read);
    on_picture(read, next ? Result<Picture>(std::move(next->picture)) : fail(next.error()));
  }
}

void SimulatedReader::ask(const std::stop_token& stop) {
  runtime::LivePriority priority;
  const Duration lead = kind_.live() ? kind_.ahead : 0ns;
  const std::chrono::duration<double> period(1 / kind_.rate);
  for (double slot = 0; !stop.stop_requested(); ++slot) {
    // Anywhere in its slot, so that reads fall at every phase of the sensors' ticks.
    const auto due = std::chrono::duration_cast<Elapsed>((slot + dice_.uniform()) * period);
    if (due >= context_.fleet.scenario().end()) break;
    if (due < context_.fleet.scenario().first_read()) continue;
    priority.review(steady_now());
    next_due_ = due;
    Read read = draw(due);
    while (!stop.stop_requested() && context_.now() < due - lead) {
      const Elapsed next = std::min(due - lead, context_.now() + longest_sleep);
      if (!send_next_recheck(next)) context_.sleep_until(next);
    }
    open(read);
    send(std::move(read));
  }
}

SimulatedReader::Read SimulatedReader::draw(Elapsed due) {
  // Early in a run there is less history than `age` asks for.
  const Between<Duration> age{std::min(kind_.age.least, due), std::min(kind_.age.most, due)};
  Read read{.due = due, .to_recheck = dice_.uniform() < kind_.recheck};
  Answer& wanted = read.wanted;
  wanted.sensors = draw_sensors();
  wanted.through = due - age.at(dice_.uniform());
  if (kind_.kind == ReadKind::range) wanted.from = wanted.through - kind_.window;
  wanted.purpose =
      context_.fleet.scenario().measures(due) ? ReadPurpose::measured : ReadPurpose::warm_up;
  return read;
}

Selection SimulatedReader::draw_sensors() {
  if (kind_.subset == 0 || kind_.subset >= matching_->size() || kind_.kind == ReadKind::digest) {
    return matching_;
  }
  // A rank that is taken already gives way to the most popular one that is not.
  std::set<std::size_t> ranks;
  for (std::size_t first_free = 0; ranks.size() < kind_.subset;) {
    if (ranks.insert(popularity_.rank_at(dice_.uniform())).second) continue;
    while (!ranks.insert(first_free).second) ++first_free;
  }
  std::vector<SensorIndex> sensors;
  sensors.reserve(ranks.size());
  for (const std::size_t rank : ranks) sensors.push_back((*matching_)[rank]);
  return std::make_shared<std::vector<SensorIndex>>(std::move(sensors));
}

bool SimulatedReader::send_next_recheck(Elapsed by) {
  std::unique_lock lock(mutex_);
  if (rechecks_.empty() || rechecks_.front().due > by) return false;
  Read read = std::move(rechecks_.front());
  rechecks_.pop_front();
  lock.unlock();
  context_.sleep_until(read.due);
  send(std::move(read));
  return true;
}

void SimulatedReader::send(Read read) {
  ReadOptions options = options_for(read.wanted.sensors);
  options.replica = read.replica;
  options.wait = std::max(read.due - context_.now(), 0ns) + kind_.wait;
  if (read.replica) options.wait = recheck_wait;
  const Instant at = context_.ids.origin() + read.wanted.through;

  options.with_late = kind_.with_late;
  options.revision = read.wanted.revision;
  if (kind_.with_late && !read.wanted.revision) {  // Its second reads need the revision too.
    read.wanted.asked = context_.now();
    Result<ReadOptions> pinned = reader_->with_revision(at, options);
    if (!pinned) return on_result(read, fail(pinned.error()), {});
    options = std::move(*pinned);
    read.wanted.revision = options.revision;
  }

  switch (kind_.kind) {
    case ReadKind::picture:
      return reader_->async_at(at, options,
                               std::bind_front(&SimulatedReader::on_picture, this, read));
    case ReadKind::range:
      return reader_->async_range(at - kind_.window, at, options,
                                  [this, read](Result<Records> range) {
                                    if (!range) return on_result(read, fail(range.error()), {});
                                    Answer answer = read.wanted;
                                    answer.records = std::make_shared<Records>(std::move(*range));
                                    on_result(read, std::move(answer), {});
                                  });
    case ReadKind::digest:
      return reader_->async_digest(at, options, [this, read](Result<Digest> digest) {
        if (!digest) return on_result(read, fail(digest.error()), {});
        Answer answer = read.wanted;
        answer.digest = std::move(*digest);
        on_result(read, std::move(answer), {});
      });
  }
}

void SimulatedReader::on_picture(const Read& read, Result<Picture> picture) {
  if (!picture) return on_result(read, fail(picture.error()), {});
  Answer answer = read.wanted;
  answer.records = std::move(picture->records);
  on_result(read, std::move(answer), picture->gathered);
}

void SimulatedReader::on_result(const Read& read, Result<Answer> answer,
                                std::optional<Instant> gathered) {
  const Elapsed now = context_.now();
  const bool measured = read.wanted.purpose == ReadPurpose::measured;
  if (!answer) {
    if (measured) lags_.on_refusal(kind_.live(), read.due, now, answer.error());
    context_.checker.on_refusal(read.wanted, now, answer.error());
    return close(read);
  }
  const Elapsed stable = gathered ? *gathered - context_.ids.origin() : now;
  if (measured && kind_.live()) lags_.on_live_answer({read.due, stable, now});
  if (measured && !kind_.live()) lags_.on_history_answer(kind_.kind, now - read.due);

  answer->received = now;
  const auto shared = std::make_shared<const Answer>(std::move(*answer));
  context_.checker.submit(shared, read.earlier);
  for (unsigned replica = 0; read.to_recheck && replica < roster_size; ++replica) {
    Read again{read.wanted, now + (replica + 1) * recheck_pause, false, replica, shared};
    again.wanted.purpose = ReadPurpose::recheck;
    open(again);
    const std::lock_guard lock(mutex_);
    rechecks_.insert(std::ranges::upper_bound(rechecks_, again.due, {}, &Read::due), again);
  }
  close(read);
}

}  // namespace freezeframe::bench
