#include "query/queries.h"

#include "base/check.h"
#include "history/late/late_log.h"
#include "history/reading/page.h"
#include "query/key_search.h"
#include "query/late_view.h"
#include "query/picture_pages.h"
#include "query/query_kinds.h"

namespace freezeframe::storage {
namespace {

// The most of the log that one query may decode on the machine's thread: about 0.15 ms.
constexpr std::size_t inline_bytes_max = 512 << 10;
// A picture only glances at most of its batches, and those of a long lateness are many.
constexpr std::size_t glanced_bytes_max = 4 * inline_bytes_max;

// A search for the keys of 40 ms of a group takes about as long.
constexpr std::size_t inline_keys_max = 16 << 10;

// A whole picture of more sensors takes over a millisecond.
constexpr std::size_t inline_rows_max = 16 << 10;

// Up to this much of the log for each sensor is quicker to read than a whole picture is to copy.
constexpr std::size_t changed_bytes_per_row = 256;

// Each pins some of the log, and a longer queue would outlast any caller's patience.
constexpr std::size_t jobs_max = 256;

// The rest wait here and not in the lane, so that a node's groups take turns there.
constexpr std::size_t started_max = 2;

// A fault sends every analyst to the history at once. Were they all served in turn, none would be
// done until all were. So further pages go first, and a new read gets one turn in this many.
constexpr std::size_t continued_per_new = 16;

// The most of the log that one page of a range looks at.
constexpr std::size_t page_log_bytes_max = 16 << 20;

std::vector<SensorTail> tails_in(const SensorTails& sensor_tails,
                                 const std::vector<SensorId>& sensors) {
  std::vector<SensorTail> tails;
  for (const SensorId sensor : sensors) {
    if (std::optional<SensorTail> tail = sensor_tails.tail(sensor))
      tails.push_back(std::move(*tail));
  }
  return tails;
}

tl::unexpected<Error> too_many() {
  return fail(ErrorCode::overloaded, "{} queries are waiting for the disk", jobs_max);
}

std::uint64_t batches_held(const BatchIndex& index) {
  std::uint64_t count = 0;
  for (const auto& [stream, state] : index.streams()) count += state.held.count;
  return count;
}

// `page_end` is that of a picture which has been narrowed to a page.
Result<QueryAnswer> whole_answer(Sources& sources, BatchReader& reader, const Query& query,
                                 std::optional<SensorId> page_end) {
  if (late_want_of(query) != LateQuery::Want::entries) {
    return late_notice(sources, reader, std::get<LateQuery>(query));
  }
  const auto* picture = std::get_if<PictureQuery>(&query);
  if (picture != nullptr && !picture->doubted.empty())
    return find_rivalled(sources, reader, *picture);
  if (const auto* given_way = given_way_of(query)) sources.given_way = *given_way;
  const auto answer_it = [&](const auto& kind) { return answer(sources, reader, kind); };
  QueryAnswer whole{.body = TRY(std::visit(answer_it, query)), .revision = revision_of(query)};
  if (const auto* range = std::get_if<RangeQuery>(&query);
      range == nullptr || !picks_as_it_reads(sources, *range))
    TRY(keep_picked_channels(whole.body, channels_of(query)));
  if (picture == nullptr) return whole;
  if (picture->last_only && picture->revision) {
    whole.late_sensors = TRY(LateLog(sources, sources.tree, reader).last_sensor());
  }
  TRY(cut_page(std::get<PictureAnswer>(whole.body), *picture, page_end));
  return whole;
}

// For work that reads only the log, where no file can vanish.
constexpr auto never_again = [](auto&&) { CHECK(false, "a read of the log blamed the tree"); };

// The span's records are kept. Its ends count as they do for those.
Result<> check_has_late_view(const Base& base, Hold span) {
  const auto lacking = std::ranges::lower_bound(base.late.incomplete, span.from, {}, &Hold::to);
  if (lacking == base.late.incomplete.end() || covers(base.kept_with_late_view(), span)) return {};
  return fail(ErrorCode::expired, "the late records up to @{} are past the retention",
              lacking->to.time_since_epoch().count());
}

}  // namespace

template <class T, class Work, class Again>
void Queries::run(Priority priority, Sources sources, Work work, Again again, Done<T> done) {
  const bool large = priority == Priority::large;
  const bool lookup = priority == Priority::lookup || large;
  const bool glances = lookup && std::ranges::all_of(sources.batches, [](const BatchRef& batch) {
                         return batch.recent != nullptr;
                       });
  store_.reader.stay_in_memory(glances ? glanced_bytes_max : inline_bytes_max, lookup);
  const bool paced = priority == Priority::paced;
  if (Result<T> result = paced || large ? would_block() : work(sources, store_.reader);
      result || result.error().code != ErrorCode::overloaded) {
    return done(std::move(result));
  }
  const bool urgent = priority == Priority::urgent || paced;
  const bool feeds = priority == Priority::feed;
  Line& line = lookup ? lookups_ : paced ? paced_ : urgent ? urgent_ : feeds ? feeds_ : scans_;
  if ((urgent ? line.started
       : feeds
           ? line.queued.size()
           : lookups_.queued.size() + scans_.queued.size() + scans_.continued.size()) >= jobs_max)
    return done(too_many());
  start(line, priority, std::move(sources), std::move(work), std::move(again), std::move(done));
}

template <class T, class Work, class Again>
void Queries::start(Line& line, Priority priority, Sources sources, Work work, Again again,
                    Done<T> done) {
  const bool urgent = priority == Priority::urgent || priority == Priority::paced;
  const std::shared_ptr<TierAccess> tier = sources.tree.folder().tier;
  std::function<void()> run_with_tier;
  if (tier) {
    run_with_tier = [=, this, &next = line.lane == Lane::scan ? tier_scans_ : tier_lookups_] {
      if (next.started + next.queued.size() + next.continued.size() >= jobs_max)
        return done(too_many());
      start(next, priority, sources, work, again, done);
    };
  }
  sources.workers = &workers_;
  const auto sign = std::make_shared<std::atomic<bool>>(true);
  sources.tree.show_progress(sign);
  auto job = [sources = std::move(sources), work = std::move(work)]() mutable {
    BatchReader reader;
    auto result = std::make_shared<Result<T>>(work(sources, reader));
    return std::pair(std::move(result), sources.tree.damaged());
  };
  using Outcome = std::pair<std::shared_ptr<Result<T>>, std::optional<FileRef>>;
  auto finish = [this, &line, sign, tier, run_with_tier = std::move(run_with_tier),
                 adoptions = store_.adoptions, again = std::move(again),
                 done = std::move(done)](const Outcome& outcome) {
    --line.started;
    std::erase(signs_, sign);
    line.start_jobs();
    if (tier && tier->needs_second_run()) return run_with_tier();
    Result<T> result = *outcome.first;
    const std::optional<FileRef>& damaged = outcome.second;
    if (line.spent.size() < started_max) line.spent.push_back(outcome.first);
    if (const std::optional<Error> failure = tier && !result ? tier->failure() : std::nullopt)
      return done(fail(*failure));
    // Otherwise it lacks a block that its base should have, and no file can be named.
    if (!result && result.error().code == ErrorCode::unavailable)
      return done(fail({ErrorCode::damaged, result.error().message}));
    if (result || result.error().code != ErrorCode::damaged) return done(std::move(result));
    if (damaged && store_.may_have_dropped(*damaged, adoptions)) {
      RARE_PATH("a query's file is deleted under it");
      return again(done);
    }
    const Error error = result.error();
    done(std::move(result));
    if (damaged) return on_damaged_(*damaged);
    RARE_PATH("a read finds the log damaged");
    store_.on_failed(error);
  };
  auto begin = [this, &line, sign, urgent, job = std::move(job),
                finish = std::move(finish)]() mutable {
    ++line.started;
    if (!urgent) signs_.push_back(sign);
    auto tidy_job = [job = std::move(job), spent = std::exchange(line.spent, {})]() mutable {
      spent.clear();
      return job();
    };
    jobs_.run(line.lane, std::move(tidy_job), std::move(finish));
  };
  if (urgent) return begin();
  (priority == Priority::continued ? line.continued : line.queued).emplace_back(std::move(begin));
  line.start_jobs();
}

// A query that is queued gets on as the jobs before it do, and one that is parked as the edge does.
std::uint64_t Queries::progress() {
  if (!signs_.empty() &&
      std::ranges::all_of(signs_, [](const auto& sign) { return sign->load(); })) {
    for (const auto& sign : signs_) *sign = false;
    ++rounds_;
  }
  return rounds_ + (parked_.empty() ? 0 : store_.edge->at.time_since_epoch().count());
}

void Queries::Line::start_jobs() {
  while (started < started_max && !(queued.empty() && continued.empty())) {
    const bool is_new = continued.empty() || (!queued.empty() && passed_over >= continued_per_new);
    passed_over = is_new ? 0 : passed_over + 1;
    std::deque<std::function<void()>>& next = is_new ? queued : continued;
    next.front()();
    next.pop_front();
  }
}

// Late records that are in the log may all be in memory too.
Queries::Priority Queries::priority_of(const Query& query, const Sources& sources) const {
  const auto* range = std::get_if<RangeQuery>(&query);
  const auto* late = std::get_if<LateQuery>(&query);
  if ((range != nullptr && range->is_of_a_feed) ||
      (late != nullptr && late->want == LateQuery::Want::logged_entries))
    return Priority::feed;
  if (range != nullptr && range->after) return Priority::continued;
  if (!is_of_an_instant(query)) return Priority::ordinary;
  const auto* picture = std::get_if<PictureQuery>(&query);
  if (picture != nullptr && picture->last_only) return Priority::lookup;
  const bool has_only_changes = picture != nullptr && picture->since == sources.before.at &&
                                sources.before.loaded &&
                                sources.before.loaded->latest.rows().empty();
  if (has_only_changes) return Priority::lookup;
  const Records& rows = store_.edge->latest.rows();
  if (picture != nullptr && !picture->sensors && picture->omissions.empty() &&
      rows.size() > inline_rows_max)
    return Priority::large;
  std::size_t bytes = rows.values.size();
  for (const auto& section : sources.rejected) {
    for (const Section::Member& member : section->members()) bytes += member.place.size;
  }
  return bytes > picture_page_bytes ? Priority::large : Priority::lookup;
}

// After a stall, each of a hundred live reads a second would scan the same backlog, more slowly
// than it grows. The edge scans it once. Until the frontier gets near, no answer can be final.
bool Queries::is_far_ahead(const Query& query) const {
  if (!edge_moves_ || !is_of_an_instant(query)) return false;
  const Instant at = instant_needed(query);
  const std::size_t backlog_max = store_.shape.backlog_bytes * store_.scale();
  // The edge may rest a little short of the frontier, which need never move again.
  return store_.index.weight_between(store_.edge->at, at) > backlog_max &&
         (at > store_.settled || store_.edge_is_due(true));
}

bool Queries::resume() {
  const std::pair reached(store_.edge->at, store_.settled);
  if (parked_.empty() || std::exchange(parked_at_, reached) == reached) return false;
  for (Parked& parked : std::exchange(parked_, {})) {
    query(std::move(parked.query), std::move(parked.done));
  }
  return true;
}

void Queries::do_without_edge() {
  edge_moves_ = false;
  parked_at_.first = Instant::min();
  resume();
}

Result<> Queries::check_kept(Instant from, Instant to) const {
  if (store_.base->keeps(from, to)) return {};
  return fail(ErrorCode::expired, "@{} is past the retention; the history starts at @{}",
              from.time_since_epoch().count(), store_.base->horizon.time_since_epoch().count());
}

Result<Sources> Queries::gather(const PictureQuery& query) const {
  TRY(check_kept(query.at, query.at));
  if (!query.since || query.revision || query.last_only || *query.since < store_.base->at() ||
      *query.since > query.at ||
      store_.index.weight_between(*query.since, query.at) >
          inline_bytes_max + changed_bytes_per_row * store_.edge->latest.rows().size()) {
    return store_.sources_at(query.at);
  }
  RARE_PATH("a picture has only what has changed");
  Sources sources = store_.sources_of(store_.index.overlapping(*query.since, query.at));
  sources.before = {*query.since, std::make_shared<const Checkpoint>(), {}};
  return sources;
}

Result<Sources> Queries::gather(const DigestQuery& query) const {
  TRY(check_kept(query.at, query.at));
  return store_.sources_for_digest(query.at);
}

Result<Sources> Queries::gather(const RangeQuery& query) const {
  const Instant start = std::min(start_of(query), query.to);
  TRY(check_kept(start, query.to));
  Sources sources = store_.sources_of({});
  sources.moves = moves_for(query);
  if (start < store_.base->at()) return sources;
  // Past the instant of the cursor, so that each page gets somewhere.
  const Instant reached = start + 1ns;
  sources.through = store_.index.cut(reached, page_log_bytes_max).value_or(end_of_time);
  CHECK(sources.through > start || start == end_of_time, "a page of the log gets somewhere");
  sources.batches = store_.index.overlapping(start, std::min(query.to, sources.through));
  if (asks_for_changes(query) || !query.steps.empty()) {
    sources.saved = store_.sections_in({start, std::min(query.to, sources.through)});
  }
  return sources;
}

Result<Sources> Queries::gather(const LateQuery& query) const {
  if (query.want == LateQuery::Want::sensors_in_picture)
    return gather(PictureQuery{query.range.to});
  if (query.want == LateQuery::Want::sensors_in_span)
    TRY(check_kept(query.range.from, query.range.to));
  return store_.sources_of({});
}

// An open archive has no frontier to wait for, and nothing of it is final. So its late log is
// listed as it is held, and the answer tells which of two replicas holds more.
bool Queries::lists_all_held(const Query& query) const {
  return std::holds_alternative<LateQuery>(query) && store_.settled == beginning_of_time;
}

Result<> Queries::add_late_log(const Query& query, Sources& sources) {
  const Revision revision = revision_of(query);
  if (!revision && !std::holds_alternative<LateQuery>(query)) return {};
  const Base& base = *store_.base;
  if (revision && base.late.through < base.at()) {
    return fail(ErrorCode::overloaded, "it is indexing its late log after an upgrade");
  }
  // One that gives only the last id shows no late record, and its instant is not the one asked for.
  const auto* picture = std::get_if<PictureQuery>(&query);
  const bool shows_late = revision && (picture == nullptr || !picture->last_only);
  if (shows_late) TRY(check_has_late_view(base, span_of(query)));
  // Of the entries from before a span, only those that its own revisions can show are kept.
  if (shows_late && picture != nullptr) {
    const Spans whole = base.kept_with_late_view();
    const Hold& span = *std::ranges::lower_bound(whole, picture->at, {}, &Hold::to);
    if (*revision < span.from) {
      return fail(ErrorCode::expired, "revision @{} is past the retention; they start at @{}",
                  revision->time_since_epoch().count(), span.from.time_since_epoch().count());
    }
  }
  const bool is_notice = late_want_of(query) != LateQuery::Want::entries;
  sources.rejected =
      is_notice || lists_all_held(query) ? store_.held_rejections() : store_.rejections();
  sources.late_frontier = store_.late_frontier;
  return {};
}

Result<Sources> Queries::gather(const SummaryQuery& query) const {
  const Rollups& rollups = store_.base->rollups;
  const Instant rolled_to = std::min(query.to, rollups.through);
  const auto has_start = [&](Hold span) { return span.from <= query.from && rolled_to <= span.to; };
  if ((query.revision && !rollups.has_late_after(query.from)) || query.from >= rolled_to ||
      std::ranges::none_of(rollups.covered, has_start)) {
    TRY(check_kept(query.from, query.to));
  } else if (rolled_to < query.to) {
    TRY(check_kept(rolled_to, query.to));
  }
  if (!store_.base->keeps(query.from, query.to) &&
      !common(store_.outdated_rollups(), {{query.from, query.to}}).empty()) {
    return fail(ErrorCode::unavailable,
                "this replica made its rollups of that span under 0.7.0, and is fetching a peer's");
  }
  const Instant from = std::max(query.from, store_.base->at());
  if (from >= query.to) return store_.sources_of({});
  return store_.sources_of(store_.index.overlapping(from, query.to));
}

std::vector<MovedSensor> Queries::moves_for(const Query& query) const {
  const Instant last = std::holds_alternative<LateQuery>(query) || revision_of(query)
                           ? end_of_time
                           : instant_needed(query);
  std::vector<MovedSensor> moves;
  const Selection& selection = selection_of(query);
  const std::set<MovedSensor>& all = store_.moves;
  for (auto move = all.begin(); move != all.end();) {
    if (selects(selection, move->sensor)) {
      if (move->after < last) moves.push_back(*move);
      ++move;
      continue;
    }
    // A read of a few sensors must not pay for the moves of all the others.
    const auto next = std::ranges::upper_bound(*selection, move->sensor);
    move = next == selection->end()
               ? all.end()
               : all.lower_bound({*next, GroupId{}, Instant::min(), Instant::min()});
  }
  return moves;
}

// A page ends where a lost span begins, and the next one is that span, with no record.
void Queries::query_around_losses(const RangeQuery& whole, Done<QueryAnswer> done, bool urgent) {
  RangeQuery page = whole;
  page.left_out.clear();
  const Instant start = start_of(whole);
  const auto lost = std::ranges::upper_bound(whole.left_out, start, {}, &Hold::to);
  if (lost != whole.left_out.end())
    page.to = std::min(whole.to, start < lost->from ? lost->from : lost->to);
  const bool is_lost = lost != whole.left_out.end() && start >= lost->from;
  auto finish = [moves = moves_for(whole), end = page.to, is_last = page.to == whole.to,
                 done = std::move(done)](Result<QueryAnswer> answer) {
    if (!answer) return done(std::move(answer));
    answer->moves = moves;
    std::optional<RangePosition>& next = std::get<RangeAnswer>(answer->body).next;
    if (!next && !is_last) next = position_through(end);
    done(std::move(answer));
  };
  if (is_lost) {
    page.from = page.to;
    page.after.reset();
  }
  query(std::move(page), std::move(finish), urgent);
}

void Queries::query(Query query, Done<QueryAnswer> done, bool urgent) {
  if (Result<> safe = make_safe(query); !safe) return done(fail(safe.error()));
  if (const auto* range = std::get_if<RangeQuery>(&query); range && !range->left_out.empty())
    return query_around_losses(*range, std::move(done), urgent);
  if (late_want_of(query) == LateQuery::Want::revision) {
    const Instant revision = store_.last_logged(std::get<LateQuery>(query).range.to);
    return done(QueryAnswer{.moves = moves_for(query), .revision = revision});
  }
  if (auto* picture = std::get_if<PictureQuery>(&query); picture != nullptr && picture->last_only) {
    picture->at = std::max(picture->at, store_.edge->at);  // It is in memory.
  }
  if (!urgent && is_far_ahead(query)) {
    RARE_PATH("a query waits for the edge");
    parked_.push_back({std::move(query), std::move(done)});
    if (parked_.size() <= jobs_max) return;
    const Parked oldest = std::move(parked_.front());
    parked_.pop_front();
    return oldest.done(too_many());
  }
  Result<Sources> gathered = std::visit([this](const auto& kind) { return gather(kind); }, query);
  if (!gathered) return done(fail(gathered.error()));
  if (Result<> added = add_late_log(query, *gathered); !added) return done(fail(added.error()));
  if (const auto* digest = std::get_if<DigestQuery>(&query); digest != nullptr) {
    done = [this, at = digest->at, is_final = digest->at <= store_.settled,
            done = std::move(done)](Result<QueryAnswer> answer) {
      if (answer && is_final) store_.note_digest(at, std::get<DigestSum>(answer->body));
      done(std::move(answer));
    };
  }
  auto shared = std::make_shared<const Query>(std::move(query));
  std::shared_ptr<const Query> narrowed = shared;
  std::optional<SensorId> page_end;
  if (const auto* picture = std::get_if<PictureQuery>(&*shared);
      picture != nullptr && has_pages(*picture, store_.edge->latest.rows())) {
    PictureQuery page = *picture;
    page_end = narrow_to_page(page, store_.edge->latest.rows());
    narrowed = std::make_shared<const Query>(std::move(page));
  }
  const Priority priority = urgent ? Priority::urgent : priority_of(*shared, *gathered);
  const std::uint64_t held = lists_all_held(*shared) ? batches_held(store_.index) : 0;
  run(
      priority, std::move(*gathered),
      [narrowed, page_end, held, moves = moves_for(*shared)](Sources& sources,
                                                             BatchReader& reader) {
        Result<QueryAnswer> whole = whole_answer(sources, reader, *narrowed, page_end);
        if (!whole) return whole;
        std::tie(whole->moves, whole->batches_held) = std::tie(moves, held);
        // A reader of release 0.8.0 refuses some answers that lack these.
        whole->follows_plan = whole->knows_given_way = whole->judges_channels = true;
        return whole;
      },
      [this, shared, urgent](Done<QueryAnswer> done) {
        this->query(*shared, std::move(done), urgent);
      },
      std::move(done));
}

void Queries::tails(std::vector<SensorId> sensors, Done<std::vector<SensorTail>> done) {
  store_.infer_delivery();
  run(
      Priority::urgent, store_.sources_of(store_.not_in_tails()),
      [sensor_tails = store_.sensor_tails, sensors = std::move(sensors)](
          Sources& sources, BatchReader& reader) -> Result<std::vector<SensorTail>> {
        if (sources.batches.empty()) return tails_in(*sensor_tails, sensors);
        SensorTails whole = *sensor_tails;
        TRY(whole.add(sources.batches, reader));
        return tails_in(whole, sensors);
      },
      never_again, std::move(done));
}

template <class T, class Search>
void Queries::search_keys(KeySought sought, Search search, Done<T> done) {
  if (sought.keys.empty()) return done(T());
  sought.since = std::clamp(sought.since, beginning_of_time, end_of_time);
  const auto shared = std::make_shared<const KeySought>(std::move(sought));
  run(
      shared->paced ? Priority::paced : Priority::urgent,
      store_.sources_for_keys({shared->since, shared->until}),
      [shared, search](Sources& sources, BatchReader& reader) {
        return search(sources, reader, *shared);
      },
      [this, shared, search](Done<T> done) { search_keys(*shared, search, std::move(done)); },
      std::move(done));
}

void Queries::find_keys(std::vector<Key> keys, KeySought where, Done<FoundKeys> done) {
  if (!where.paced) store_.infer_delivery();
  if (!where.paced && store_.not_in_tails(1).empty()) {
    // A key above its sensor's last needs no worker.
    std::erase_if(keys, [this](const Key& key) {
      const std::optional<SensorTail> tail = store_.sensor_tails->tail(key.sensor);
      return !tail || key > tail->last_key;
    });
  }
  std::ranges::sort(keys);
  where.keys = runs_of(keys);
  search_keys(std::move(where), search_verdicts, std::move(done));
}

// A standby asks about every record soon after it is saved. On a full machine the worker would fall
// behind, and the standby would then have to spool them all.
void Queries::find_runs(KeySought sought, Done<FoundRuns> done) {
  std::uint64_t keys = 0;
  for (const KeyRun& run : sought.keys) keys += run.count;
  if (keys > 0 && keys <= inline_keys_max && sought.since > store_.base->at()) {
    Sources sources = store_.sources_for_keys({sought.since, sought.until});
    store_.reader.stay_in_memory(glanced_bytes_max);
    if (Result<FoundRuns> found = search_runs(sources, store_.reader, sought)) {
      RARE_PATH("keys: a standby's are found in memory");
      return done(std::move(found));
    }
  }
  search_keys(std::move(sought), search_runs, std::move(done));
}

void Queries::read_batches(StreamId stream, std::uint64_t first, std::size_t bytes_max,
                           Done<std::vector<Batch>> done) {
  const BatchIndex::StreamState& state = store_.index[stream];
  if (first <= state.base.count) {
    return done(
        fail(ErrorCode::expired, "batch {} of stream {} is beneath the base", first, raw(stream)));
  }
  run(
      Priority::urgent,
      store_.sources_of(store_.index.slice(stream, first, state.held.count, bytes_max)),
      [](Sources& sources, BatchReader& reader) -> Result<std::vector<Batch>> {
        std::vector<Batch> batches;
        for (const BatchRef& ref : sources.batches) {
          if (!ref.recent && !reader.may_block()) return would_block();
          batches.push_back(TRY(read_batch(ref)));
        }
        return batches;
      },
      never_again, std::move(done));
}

}  // namespace freezeframe::storage
