#include "freezeframe/reader.h"

#include <atomic>
#include <set>
#include <thread>

#include "base/glob.h"
#include "client/ask_ahead.h"
#include "client/conditions.h"
#include "client/event_walk.h"
#include "client/moved_sensors.h"
#include "client/silences.h"
#include "reader/asked_ahead.h"
#include "reader/summaries.h"
#include "reader/totals.h"
#include "runtime/clock.h"

namespace freezeframe {

using namespace reads;

namespace {

constexpr std::size_t groups_per_thread = 16;
constexpr std::size_t threads_max = 8;
constexpr Duration first_seal_pause = std::chrono::milliseconds(5);

constexpr Duration read_classes_kept_for = std::chrono::seconds(1);

// A frontier that trails by this, beyond the lateness, may be that of a group which has restarted
// and was waiting for a client (C2). It gets so long to move, but seldom, as it may just be
// stalled.
constexpr Duration stale_after = std::chrono::milliseconds(500);
constexpr Duration wake_wait = std::chrono::milliseconds(400);
constexpr Duration wake_every = std::chrono::seconds(10);

// Only late records make a gap of the time before a sensor's first record. This counts one for a
// gap that has any, and unlike their list it does not wait for them to be final.
Result<> confirm_first_gaps(Reader& reader, Instant from, Instant to, ReadOptions options,
                            Uptime deadline, Gaps& found) {
  std::map<SensorId, Gap*> firsts;
  for (Gap& gap : found.gaps) {
    if (!gap.final && found.dataset->find(gap.sensor)->timing.rate > 0) firsts[gap.sensor] = &gap;
  }
  if (firsts.empty()) return {};
  options.sensors.emplace();
  for (const auto& each : firsts) options.sensors->push_back(each.first);
  std::vector<Gap*> open;
  for (const SensorId sensor : TRY(reader.late_sensors(from, to, options)))
    open.push_back(firsts.at(sensor));
  // Sensors often begin together, so the shortest gap's span is asked of all the gaps that hold it.
  while (!open.empty()) {
    if (steady_now() > deadline) return fail(ErrorCode::overloaded, "finding them takes too long");
    const Gap shortest = *std::ranges::min(open, {}, &Gap::to);
    options.sensors->clear();
    for (const Gap* gap : open) {
      if (gap->from <= shortest.from) options.sensors->push_back(gap->sensor);
    }
    for (const SensorId sensor : TRY(reader.late_sensors(shortest.from, shortest.to, options)))
      firsts.at(sensor)->late_records = 1;
    std::erase_if(open, [&](const Gap* gap) {
      return gap->late_records > 0 || (gap->from == shortest.from && gap->to == shortest.to);
    });
  }
  return {};
}

// The list of the late log has no revisions, so this reads the view with late records.
Result<> count_late_shown(Reader& reader, ReadOptions options, Gaps& found) {
  for (auto& [span, sensors] : spans_around(found.gaps)) {
    options.sensors = std::move(sensors);
    TRY(reader.range(span.from, span.to, options, [&](const Records& page) -> Result<> {
      std::vector<std::uint32_t> rows;
      for (std::uint32_t row = 0; row < page.size(); ++row) {
        if ((page.flags[row] & flag::late) != 0) rows.push_back(row);
      }
      Records late;
      late.append(page, rows);
      count_late(*found.dataset, late, std::vector(rows.size(), Verdict::late), found.gaps);
      return {};
    }));
  }
  return {};
}

Result<> count_late_logged(Reader& reader, ReadOptions options, bool counts_future, Gaps& found) {
  if (found.gaps.empty()) return {};
  options.sensors->clear();
  for (const Gap& gap : found.gaps) options.sensors->push_back(gap.sensor);
  const Instant first = std::ranges::min(found.gaps, {}, &Gap::from).from;
  const Instant last = std::ranges::max(found.gaps, {}, &Gap::to).to;
  return reader.rejected(first, last, options, [&](const Records& late, auto reasons) -> Result<> {
    count_late(*found.dataset, late, reasons, found.gaps, counts_future);
    return {};
  });
}

// The gaps of a class are those of the sensors that are in it at `to`. Those of one that has
// changed class are sought in all its groups, except for a notice, which must wait for no more
// classes than its read.
Result<> follow_class_changes(Reader& reader, const Dataset& dataset, Instant to, Uptime deadline,
                              ReadOptions& options) {
  if (options.classes.empty()) return {};
  const std::vector<std::string> classes = options.classes;
  const auto is_inside = [&](GroupId group) { return dataset.is_in(classes, group); };
  const auto has_stayed = [&](SensorId id) {
    const Sensor& sensor = *dataset.find(id);
    return is_inside(sensor.group) && std::ranges::all_of(sensor.former_groups, is_inside);
  };
  ReadOptions changed = options;
  std::erase_if(*changed.sensors, has_stayed);
  const bool is_notice = deadline != never;
  const ClassHistory::Roll roll = ClassHistory(dataset).roll(options.classes, *options.classes_at);
  const auto is_member = [&](SensorId id) { return roll.is_member(id); };
  const bool has_changed_members = std::erase_if(*changed.sensors, is_member) > 0;
  if (!is_notice && has_changed_members) options.classes.clear();
  if (changed.sensors->empty()) return {};
  const Picture present = TRY(reader.at(to, changed));
  const auto is_present = [&](SensorId id) {
    return std::ranges::binary_search(present.records->sensor, id);
  };
  // One that had no record yet is in no picture, though it may have left only later.
  std::erase_if(*changed.sensors, [&](SensorId id) {
    return is_present(id) || !is_inside(dataset.find(id)->home());
  });
  GapFinder moves(dataset, *changed.sensors, to - 1ns, to, classes);
  if (!changed.sensors->empty())
    TRY(ReaderInside::of(reader).find_stretches(moves, changed, deadline));
  const std::set<SensorId> left = moves.left_classes();
  std::erase_if(*options.sensors, [&](SensorId id) {
    const bool leaves_later =
        std::ranges::binary_search(*changed.sensors, id) && !left.contains(id);
    return !has_stayed(id) && !is_member(id) && !is_present(id) && !leaves_later;
  });
  if (!is_notice && !present.records->empty()) options.classes.clear();
  return {};
}

}  // namespace

class Reader::Impl : public DatasetReads {
 public:
  using DatasetReads::DatasetReads;
  // A long job may start a read, and a read in flight may use `derived`.
  ~Impl() {
    derived.jobs.close();
    loops.close();
  }

  DerivedReads derived{*this};
  std::atomic<Uptime> woke_groups_at = long_ago;
  std::atomic<Uptime> read_classes_asked_at = steady_now();
};

DatasetReads& ReaderInside::of(Reader& reader) { return *reader.impl_; }
DerivedReads& ReaderInside::derived_of(Reader& reader) { return reader.impl_->derived; }

Reader::Reader(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Reader::~Reader() = default;

Result<std::unique_ptr<Reader>> Reader::connect(const std::string& cluster_file,
                                                const std::string& dataset, unsigned threads,
                                                CatalogUse use) {
  auto impl = std::make_unique<Impl>(TRY(Admin::connect(cluster_file, Role::reader, dataset)),
                                     dataset, use);
  TRY(impl->fetch(1s));
  const std::size_t cores = std::max(1U, std::thread::hardware_concurrency());
  const std::size_t wanted = impl->dataset()->groups.size() / groups_per_thread + 1;
  TRY(impl->loops.start(TRY(read_cluster_file(cluster_file)),
                        threads > 0 ? threads : std::min({wanted, cores, threads_max})));
  return std::unique_ptr<Reader>(new Reader(std::move(impl)));
}

void Reader::async_at(Instant at, const ReadOptions& options, Done<Picture> done) {
  if (const Result<> valid = check_instant(at); !valid) return done(fail(valid.error()));
  if (options.derive.empty()) return impl_->show_at(at, options, std::move(done));
  impl_->pin(at, options,
             [impl = impl_.get(), at, done = std::move(done)](Result<ReadOptions> pinned) {
               pinned ? impl->derived.read_at(at, *pinned, done) : done(fail(pinned.error()));
             });
}

void Reader::async_range(Instant from, Instant to, const ReadOptions& options, Done<Records> done) {
  if (const Result<> valid = check_span(from, to); !valid) return done(fail(valid.error()));
  impl_->pin(to, options,
             [impl = impl_.get(), from, to, done = std::move(done)](Result<ReadOptions> pinned) {
               if (!pinned) return done(fail(pinned.error()));
               pinned->derive.empty() ? impl->show_range(from, to, *pinned, done)
                                      : impl->derived.collect(from, to, *pinned, done);
             });
}

void Reader::async_digest(Instant at, const ReadOptions& options, Done<Digest> done) {
  if (const Result<> valid = check_instant(at); !valid) return done(fail(valid.error()));
  if (options.sensors || needs_catalog(options)) {
    return done(fail(ErrorCode::usage, "a digest covers every sensor, so it takes no selection"));
  }
  if (options.is_with_late()) return done(fail(ErrorCode::usage, "a digest is of the final view"));
  impl_->gather(DigestQuery{at}, terms_of(options), [done = std::move(done)](Result<Parts> parts) {
    done([&]() -> Result<Digest> { return TRY(add_digests(TRY(std::move(parts)))).digest; }());
  });
}

Result<Picture> Reader::at(Instant at, const ReadOptions& options) {
  return launch<Picture>([&](auto done) { async_at(at, options, done); }).get();
}

Result<> Reader::range(Instant from, Instant to, const ReadOptions& options,
                       const std::function<Result<>(const Records&)>& each, RangeOrder order) {
  TRY(check_span(from, to));
  const ReadOptions pinned = TRY(with_revision(to, options));
  if (!options.derive.empty()) {
    const auto derivation =
        TRY(impl_->derived.derivation_of(TRY(impl_->choose(to, pinned)), pinned));
    return impl_->derived.read_range(derivation, derivation->sensors, from, to, pinned, each);
  }
  const auto scan = TRY(impl_->scan_range(*this, from, to, pinned, {order}));
  return impl_->stream(
      *scan, to, [&](const Scan::Page& page) { return impl_->show(page.records, options, each); });
}

// No group tells of a change to them, so a reader that lives long has to ask.
ReadOptions Reader::with_read_classes(ReadOptions options) {
  const auto known = dataset();
  if (known->classes.empty() || !options.classes.empty() || options.sensors) return options;
  if (const Uptime now = steady_now();
      now > impl_->read_classes_asked_at.load() + read_classes_kept_for) {
    impl_->read_classes_asked_at = now;
    impl_->loops.refresh([] {});
  }
  const auto is_a_name = [&](const std::string& glob) {
    return !is_pattern(glob) || known->find(glob) != nullptr;
  };
  const std::vector<std::string>& globs = options.filter.globs;
  if (!globs.empty() && std::ranges::all_of(globs, is_a_name)) return options;
  options.classes = known->read_classes;
  options.has_read_classes = !options.classes.empty();
  return options;
}

Result<ReadOptions> Reader::with_revision(Instant to, const ReadOptions& options) {
  if (!options.is_with_late()) return options;
  TRY(check_instant(to));
  return launch<ReadOptions>([&](auto done) { impl_->pin(to, options, done); }).get();
}

Result<std::vector<SensorId>> Reader::late_sensors(Instant at, const ReadOptions& options) {
  TRY(check_instant(at));
  return impl_->late_sensors(LateQuery::Want::sensors_in_picture, at, at, options);
}

Result<std::vector<SensorId>> Reader::late_sensors(Instant from, Instant to,
                                                   const ReadOptions& options) {
  TRY(check_span(from, to));
  return impl_->late_sensors(LateQuery::Want::sensors_in_span, from, to, options);
}

Result<> Reader::rejected(
    Instant from, Instant to, const ReadOptions& options,
    const std::function<Result<>(const Records&, std::span<const Verdict>)>& each) {
  TRY(check_span(from, to));
  if (!options.derive.empty())
    return fail(
        ErrorCode::usage,
        "rejected records are no series to derive from; read a range with its late records");
  const auto scan = TRY(impl_->scan_rejected(from, to, options));
  return impl_->stream(*scan, to, [&](const Scan::Page& page) {
    return impl_->show(page.records, options,
                       [&](const Records& records) { return each(records, page.reasons); });
  });
}

Result<> Reader::summary(Instant from, Instant to, std::uint32_t points, const ReadOptions& given,
                         const std::function<Result<>(const Summary&)>& each) {
  TRY(check_span(from, to));
  if (points == 0) return fail(ErrorCode::usage, "a summary needs at least one point");
  const ReadOptions options = ask_ahead(
      *this, TRY(with_revision(to, given)),
      [&](const ReadOptions& own) { std::ignore = summary(from, to, points, own, each); });
  const ChoicePtr choice = TRY(impl_->choose(to, options));
  const SummaryQuery query{.from = from,
                           .to = to,
                           .points = points,
                           .sensors = choice->sensors,
                           .revision = impl_->revision_for(options),
                           .channels = choice->plan,
                           .takes_parts = true};
  if (!options.derive.empty())
    return impl_->derived.summarise(TRY(impl_->derived.derivation_of(choice, options)), query,
                                    options, each);
  const AskPage ask = [&](const Question& question, NodeId first_choice) -> AwaitPage {
    ReadTerms terms = terms_of(options);
    terms.first_choice = first_choice;
    const auto asked = std::make_shared<std::future<Result<Answer>>>(launch<Answer>([&](auto done) {
      impl_->gatherer.ask_further({{question, terms, done}});
    }));
    return [this, asked, to] { return impl_->await(std::move(*asked), to); };
  };
  return merge_summaries(TRY(impl_->gather(query, terms_of(options)).get()), *choice, ask, each);
}

Result<> Reader::events(Instant from, Instant to, const std::vector<std::string>& conditions,
                        const ReadOptions& given,
                        const std::function<Result<>(std::span<const Event>)>& each) {
  TRY(check_span(from, to));
  const auto walk = [&](const ReadOptions& options) {
    return EventWalk(*this, from, conditions, options, EventWalk::Manner::one_span)
        .read_to(to, each);
  };
  return walk(ask_ahead(*this, TRY(with_revision_for(conditions, *this, to, given)), walk));
}

Result<Gaps> Reader::gaps(Instant from, Instant to, const ReadOptions& given,
                          const GapEffort& effort) {
  using enum GapEffort::LateLog;
  TRY(check_span(from, to));
  const ReadOptions options =
      effort.late_log == by_options ? TRY(with_revision(to, given)) : of_final_view(given);
  const Uptime deadline = effort.budget ? steady_now() + *effort.budget : never;
  const ChoicePtr choice = TRY(impl_->choose(to, options));
  Gaps found{.dataset = effort.rates_of ? effort.rates_of : choice->dataset,
             .counts_late = options.is_with_late() || effort.late_log == whole};
  if (choice->sensors.empty() || from == to) return found;
  ReadOptions plain{.sensors = choice->sensors,
                    .wait = options.wait,
                    .replica = options.replica,
                    .counts = true,
                    .classes = options.classes,
                    .classes_at = options.classes_at.value_or(to),
                    .ahead = options.ahead,
                    .allow_lost = options.allow_lost};
  if (found.dataset->find(choice->sensors.back()) == nullptr)
    return fail(ErrorCode::usage, "`rates_of` lacks sensor {}", raw(choice->sensors.back()));
  TRY(follow_class_changes(*this, *choice->dataset, to, deadline, plain));
  if (plain.sensors->empty()) return found;
  GapFinder finder(*found.dataset, *plain.sensors, from, to, plain.classes);
  // The pictures are asked for meanwhile, since a short read's notice waits for all three.
  std::future<Result<Picture>> at_start;
  std::future<Result<Instant>> at_end;
  if (from > beginning_of_time)
    at_start = launch<Picture>([&](auto done) { async_at(from, plain, done); });
  if (choice->dataset->archive) at_end = impl_->end_of_archive(options);
  TRY(impl_->find_stretches(finder, plain, deadline));
  // Any further question would be about gaps that only the rehearsal has.
  if (is_rehearsal(options.ahead)) return found;
  if (at_start.valid()) finder.add_start(*TRY(at_start.get()).records);
  const Instant end = at_end.valid() ? TRY(at_end.get()) : end_of_time;
  std::vector<Silence> silences = finder.silences(from, to);
  if (!effort.as_of_0_4)
    TRY(start_after_records(*impl_, *found.dataset, from, to, plain, deadline, silences));
  std::vector<Silence> of_scripts = finder.silences(from, to, Silence::Kind::until_record);
  TRY(end_at_records(*impl_, from, to, plain, deadline, of_scripts));
  std::ranges::copy(of_scripts, std::back_inserter(silences));
  TRY(drop_last_of_retired(*impl_, *found.dataset, to, plain, silences));
  found.in_doubt =
      finder.may_lack_silences() || std::ranges::any_of(silences, [&](const Silence& each) {
        return each.in_doubt && each.from < to;
      });
  if (found.in_doubt && !effort.accepts_doubt) {
    return fail(
        ErrorCode::expired,
        "it is no longer known when sensors with no rate had a gateway in this span; select "
        "only sensors with a rate, or another span");
  }
  found.gaps = finder.finish(end, silences);
  plain.revision = options.revision;
  if (plain.revision) TRY(count_late_shown(*this, plain, found));
  if (effort.late_log == whole) TRY(count_late_logged(*this, plain, effort.as_of_0_4, found));
  if (effort.late_log == glance) TRY(confirm_first_gaps(*this, from, to, plain, deadline, found));
  conclude_gaps(*found.dataset, found.gaps);
  return found;
}

Result<Digest> Reader::digest(Instant at, const ReadOptions& options) {
  return launch<Digest>([&](auto done) { async_digest(at, options, done); }).get();
}

std::vector<Result<ReplicaDigest>> Reader::verify(Instant at, Duration wait,
                                                  const std::vector<std::string>& classes) {
  constexpr unsigned roster_size = 3;
  if (const Result<> valid = check_instant(at); !valid) return {roster_size, fail(valid.error())};
  std::vector<std::future<Result<Parts>>> reads;
  reads.reserve(roster_size);
  for (unsigned position = 0; position < roster_size; ++position) {
    reads.push_back(impl_->gather(DigestQuery{at}, terms_of(wait, position, classes)));
  }
  std::vector<Result<ReplicaDigest>> digests;
  for (auto& read : reads) {
    const Result<Parts> parts = read.get();
    digests.push_back(parts ? add_digests(*parts) : fail(parts.error()));
  }
  return digests;
}

Result<Instant> Reader::stable(const ReadOptions& options) {
  const ReadOptions named{.sensors = options.sensors, .filter = options.filter};
  // Whatever it does not hold may be in any group.
  const bool is_held = !(named.sensors || is_filtered(named)) || fetch_sensors(named);
  const bool any_group =
      !is_held || (is_filtered(named) && !fetch_dataset()->has_names(named.filter));
  const Selection sensors = any_group ? Selection() : TRY(impl_->cover_known(named)).sensors;
  ReadTerms terms = terms_of(options);
  terms.frontier_only = true;
  const PictureQuery query{beginning_of_time, sensors};
  const Uptime began = steady_now();
  const bool may_wake = began > impl_->woke_groups_at.load() + wake_every;
  for (;; std::this_thread::sleep_for(first_seal_pause)) {
    Result<Instant> frontier = least_frontier(TRY(impl_->gather(query, terms).get()));
    if (frontier && may_wake &&
        *frontier < wall_now() - dataset()->longest_lateness(options.classes) - stale_after &&
        steady_now() < std::min(began + wake_wait, terms.deadline)) {
      impl_->woke_groups_at = began;
      continue;
    }
    // A new live group is about to seal, but an archive has no frontier until it is finished.
    if (frontier || dataset()->archive || steady_now() >= terms.deadline) return frontier;
  }
}

void Reader::reserve_pictures(std::size_t count) {
  const auto known = dataset();
  std::size_t value_bytes = 0;
  for (const Sensor& sensor : known->sensors) value_bytes += size_of(sensor.schema->layout);
  impl_->pictures.frames().reserve(count, known->sensors.held(), value_bytes);
}

Result<> Reader::fetch_sensors(const ReadOptions& options,
                               std::span<const std::string> conditions) {
  Wanted wanted = wanted_by(options);
  add_expressions(conditions, wanted);
  return impl_->fetch_sensors(wanted);
}

std::shared_ptr<const Dataset> Reader::dataset() const { return impl_->dataset(); }

std::shared_ptr<const Dataset> Reader::fetch_dataset() {
  impl_->refresh();
  return dataset();
}

Result<std::shared_ptr<const Dataset>> Reader::dataset_with(SensorId sensor) {
  return impl_->dataset_with({&sensor, 1});
}

Result<CatalogView> Reader::catalog_at(Instant at, const ReadOptions& options) {
  TRY(check_instant(at));
  const ReadOptions pinned = TRY(with_revision(at, options));
  // A span may have records of sensors that have since left the pictures.
  const Picture picture =
      TRY(launch<Picture>([&](auto done) { impl_->read_at(at, pinned, true, done); }).get());
  if (is_rehearsal(options.ahead)) {
    const Selection chosen = TRY(impl_->cover(at, pinned)).sensors;
    return CatalogView{dataset(), chosen ? *chosen : dataset()->select({})};
  }
  if (options.derive.empty())
    return CatalogView{TRY(dataset_of(picture, options)), picture.records->sensor};
  CatalogView view = TRY(impl_->derived.view_of(TRY(impl_->choose(at, pinned)), options));
  std::erase_if(view.sensors, [&](SensorId id) {
    return !std::ranges::binary_search(picture.records->sensor, id);
  });
  return view;
}

Result<std::shared_ptr<const Dataset>> Reader::dataset_of(const Picture& picture,
                                                          const ReadOptions& options) {
  const DatasetPtr latest = TRY(impl_->dataset_with(picture.records->sensor));
  TRY(reads::LabelsUse{reads::names_of(picture.at, options)}.check_sensors(
      *latest, picture.records->sensor));
  if (options.derive.empty()) return impl_->shown(latest, picture.at, options);
  // The picture was read, so any sensor that does not fit is not in it.
  return TRY(impl_->derived.view_of(TRY(impl_->choose_known(options, picture.at, SensorId{0})),
                                    options))
      .dataset;
}

Result<CatalogView> Reader::catalog_now(const ReadOptions& options) {
  TRY(fetch_sensors(options));
  if (!impl_->refresh()) {
    // The groups show whether it lacks a sensor or a change. An open archive has no frontier.
    TRY(impl_->check_not_dropped());
    ReadOptions all{.wait = options.wait, .classes = options.classes};
    const Instant at = dataset()->archive ? beginning_of_time : TRY(stable(all));
    if (!dataset()->is_whole())
      std::tie(all.sensors, all.filter) = std::tie(options.sensors, options.filter);
    const Result<ChoicePtr> judged = impl_->choose(at, all);
    if (!judged && (judged.error().code != ErrorCode::not_found || !is_filtered(all)))
      return fail(judged.error());
  }
  const ChoicePtr choice = TRY(impl_->choose_known(options));
  CatalogView view = TRY(impl_->derived.view_of(choice, options));
  const Dataset& present = *choice->dataset;
  std::erase_if(view.sensors, [&](SensorId id) {
    return !present.is_in(options.classes, present.find(id)->group);
  });
  return view;
}

Result<CatalogView> Reader::catalog_of_rejected(Instant to, const ReadOptions& options) {
  TRY(fetch_sensors(options));
  impl_->refresh();
  const ChoicePtr choice = TRY(impl_->choose_known(options, to));
  return impl_->derived.view_of(choice, options);
}

}  // namespace freezeframe
