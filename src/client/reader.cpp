#include "freezeframe/reader.h"

#include <future>
#include <thread>

#include "admin/admin.h"
#include "base/fail.h"
#include "client/reader_loops.h"
#include "reader/events.h"
#include "reader/gaps.h"
#include "reader/late.h"
#include "reader/matcher.h"
#include "reader/omissions.h"
#include "reader/pictures.h"
#include "reader/scan.h"
#include "reader/summaries.h"
#include "reader/totals.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe {

using namespace reads;

namespace {

// Two seconds of stall at 1,000 pictures a second. Each holds up to 1 MB of parts meanwhile.
constexpr std::size_t reads_in_flight_max = 2048;

// Reads go on while the directory is down, so they wait only briefly for it.
constexpr Duration catalog_wait = 200ms;

// A change of labels is fixed a few milliseconds after its group has heard of it.
constexpr Duration fixing_wait = 5 * catalog_wait;
constexpr Duration fixing_pause = 2ms;

constexpr Duration for_ever = 24h * 365 * 100;

// The newest revision is final once the frontier has passed it and the side streams have sealed it.
constexpr Duration revision_slack = 250ms;

constexpr std::size_t groups_per_thread = 16;
constexpr std::size_t threads_max = 8;

// Runs an asynchronous call, and waits for what it gives its callback.
template <class T, class Start>
std::future<Result<T>> launch(Start start) {
  auto promise = std::make_shared<std::promise<Result<T>>>();
  auto future = promise->get_future();
  start([promise](Result<T> result) { promise->set_value(std::move(result)); });
  return future;
}

ReadTerms terms_of(Duration wait, std::optional<unsigned> replica) {
  return {steady_now() + std::clamp(wait, Duration{}, for_ever), replica};
}

ReadTerms terms_of(const ReadOptions& options) { return terms_of(options.wait, options.replica); }

bool is_filtered(const ReadOptions& options) {
  return !options.sensors && !options.filter.takes_all();
}

Wanted wanted_by(const ReadOptions& options) {
  Wanted wanted{options.sensors, options.sensors ? SensorFilter() : options.filter,
                options.channels, options.current_names};
  if (Selection& ids = wanted.ids) {
    std::ranges::sort(*ids);
    ids->erase(std::unique(ids->begin(), ids->end()), ids->end());
  }
  return wanted;
}

// What a read of records covers.
struct Covered {
  Selection sensors;
  ChannelPlan channels;
  Revision revision;

  static Covered by(const Choice& choice, bool picks_channels, Revision revision = {}) {
    return {choice.sensors, picks_channels ? choice.plan : ChannelPlan(), revision};
  }

  PictureQuery picture(Instant at) && {
    return {.at = at,
            .sensors = std::move(sensors),
            .revision = revision,
            .channels = std::move(channels)};
  }
  RangeQuery range(Instant from, Instant to) && {
    return {.from = from,
            .to = to,
            .sensors = std::move(sensors),
            .revision = revision,
            .channels = std::move(channels)};
  }
};

bool needs_catalog(const ReadOptions& options) {
  return is_filtered(options) || !options.channels.empty();
}

// A picture that is being read before it is known to be wanted.
class GuessedPicture : public std::enable_shared_from_this<GuessedPicture> {
 public:
  Reader::Done<Picture> take_guess() {
    return [self = shared_from_this()](Result<Picture> picture) {
      self->picture_ = std::move(picture);
      self->arrive();
    };
  }

  void then(Reader::Done<Picture> done) {
    done_ = std::move(done);
    arrive();
  }

 private:
  void arrive() {
    if (arrived_.exchange(true)) done_(std::move(picture_));
  }

  Result<Picture> picture_;
  Reader::Done<Picture> done_;
  std::atomic<bool> arrived_ = false;
};

ReadOptions of_final_view(ReadOptions options) {
  options.with_late = false;
  options.revision.reset();
  return options;
}

Result<> check_instant(Instant at) {
  if (at > beginning_of_time && at < end_of_time) return {};
  return fail(ErrorCode::usage, "instants must lie between the years 1823 and 2116");
}

Result<> check_span(Instant from, Instant to) {
  if (from < beginning_of_time) return check_instant(from);
  TRY(check_instant(to));
  if (from <= to) return {};
  return fail(ErrorCode::usage, "the span starts at {}, after its end at {}", format_instant(from),
              format_instant(to));
}

}  // namespace

class Reader::Impl {
 public:
  Impl(std::unique_ptr<Admin> admin, std::string name)
      : admin_(std::move(admin)), name_(std::move(name)) {}
  ~Impl() { loops.close(); }

  Result<> fetch(Duration wait) {
    const CatalogPtr catalog = TRY(admin_->catalog(wait));
    const Dataset* found = TRY(catalog->dataset(name_));
    const std::lock_guard lock(mutex_);
    if (dataset_ && catalog->version <= version_) return {};
    gatherer.update([&](Placement& placement) { placement.absorb(*catalog, *found); });
    version_ = catalog->version;
    dataset_ = {catalog, found};
    return {};
  }

  // If this fails, the catalogue as last fetched has to do.
  void refresh() {
    const Uptime deadline = steady_now() + fixing_wait;
    while (fetch(catalog_wait) && !admin_->stale() && steady_now() < deadline) {
      const DatasetPtr known = dataset();
      if (known->knows_labels(std::min(labels_heard(), known->settings_version))) return;
      std::this_thread::sleep_for(fixing_pause);
    }
  }

  std::shared_ptr<const Dataset> dataset() const {
    const std::lock_guard lock(mutex_);
    return dataset_;
  }

  // An archive has no late records to show.
  Revision revision_for(const ReadOptions& options) const {
    return options.revision && !dataset()->archive ? options.revision : std::nullopt;
  }

  void pin(Instant to, ReadOptions options, Done<ReadOptions> done) {
    if (options.revision) {
      const Result<> valid = check_instant(*options.revision);
      return done(valid ? Result<ReadOptions>(std::move(options)) : fail(valid.error()));
    }
    const DatasetPtr known = dataset();
    if (options.with_late && known->archive) options.revision = to;
    if (!options.with_late || known->archive) return done(std::move(options));
    done = admit(to, std::move(done));
    if (!done) return;
    Selection asked = wanted_by(options).ids;
    if (!asked && known->has_names(options.filter)) asked = known->select({options.filter.globs});
    const ReadTerms terms = terms_of(options);
    options.wait = std::min<Duration>(options.wait, for_ever) + known->lateness + revision_slack;
    find_revision(gatherer, to, std::move(asked), terms,
                  [options, done = std::move(done)](Result<Instant> revision) mutable {
                    if (!revision) return done(fail(std::move(revision.error())));
                    options.revision = *revision;
                    done(std::move(options));
                  });
  }

  Result<std::vector<SensorId>> late_sensors(LateQuery::Want want, Instant from, Instant to,
                                             const ReadOptions& options) {
    if (dataset()->archive) return {};
    const Selection sensors = TRY(cover(to, of_final_view(options))).sensors;
    const LateQuery query{{.from = from, .to = to, .sensors = sensors, .records_max = 1}, want};
    return late_sensors_in(TRY(gather(query, terms_of(options)).get()));
  }

  // From here on, options that ask for late records have their revision.

  void choose(Instant at, const ReadOptions& options, const ReadTerms& terms,
              Done<ChoicePtr> done) {
    done = admit(at, std::move(done));
    if (done) matcher_.match(wanted_by(options), at, terms, std::move(done), revision_for(options));
  }

  Result<ChoicePtr> choose(Instant at, const ReadOptions& options) {
    return launch<ChoicePtr>([&](auto done) { choose(at, options, terms_of(options), done); })
        .get();
  }

  // For what is not final anyway, and so waits for no group.
  Result<ChoicePtr> choose_now(const ReadOptions& options) {
    refresh();
    Wanted wanted = wanted_by(options);
    wanted.current_names = true;
    return matcher_.chooser().choose(dataset(), end_of_time, wanted);
  }

  // Only names, tags and channels have to wait for the catalogue.
  void cover(Instant at, const ReadOptions& options, const ReadTerms& terms, Done<Covered> done) {
    const Revision revision = revision_for(options);
    if (!needs_catalog(options)) return done(Covered{wanted_by(options).ids, {}, revision});
    choose(at, options, terms,
           [picks = !options.channels.empty(), revision,
            done = std::move(done)](Result<ChoicePtr> choice) {
             if (!choice) return done(fail(std::move(choice.error())));
             done(Covered::by(**choice, picks, revision));
           });
  }

  Result<Covered> cover(Instant at, const ReadOptions& options) {
    return launch<Covered>([&](auto done) { cover(at, options, terms_of(options), done); }).get();
  }

  Result<Covered> cover_now(const ReadOptions& options) {
    if (!needs_catalog(options)) return Covered{wanted_by(options).ids};
    return Covered::by(*TRY(choose_now(options)), !options.channels.empty());
  }

  DatasetPtr view(const DatasetPtr& latest, Instant at, const ReadOptions& options) {
    return matcher_.chooser().view(latest, at, options.current_names, options.channels);
  }

  // One that has these sensors, which are sorted, and whatever a read has told of their labels.
  Result<DatasetPtr> dataset_with(std::span<const SensorId> sensors) {
    const std::uint64_t heard = labels_heard();
    for (unsigned fetches = 0;; ++fetches) {
      DatasetPtr known = dataset();
      if (sensors.empty() || (known->find(sensors.back()) && known->knows_labels(heard, sensors))) {
        return known;
      }
      if (fetches == fetches_max) return catalog_too_old();
      refresh();
    }
  }

  std::uint64_t labels_heard() {
    return gatherer.update([](Placement& known) { return known.labels_version(); });
  }

  void read_picture(PictureQuery query, const ReadTerms& terms, Revision shown,
                    Done<Picture> done) {
    done = admit(query.at, std::move(done));
    if (!done) return;
    const auto gathered = std::make_shared<Instant>();
    auto finish = [at = query.at, shown, gathered, done = std::move(done)](auto records) {
      if (!records) return done(fail(std::move(records.error())));
      done(Picture{at, std::move(*records), *gathered, shown});
    };
    pictures.read(std::move(query), terms, std::move(finish),
                  [gathered] { *gathered = wall_now(); });
  }

  // Only once the groups have answered is it known whether the catalogue had every retirement.
  void read_without_retired(PictureQuery query, const ReadTerms& terms, Revision shown,
                            Done<Picture> done, unsigned fetches = 0) {
    const DatasetPtr known = dataset();
    query.omissions = omissions_.at(known, query.at);
    read_picture(query, terms, shown, [=, this, done = std::move(done)](Result<Picture> picture) {
      const auto heard = gatherer.update([](Placement& map) { return map.omissions_version(); });
      if (!picture || known->knows_labels(heard)) return done(std::move(picture));
      if (fetches == fetches_max) return done(catalog_too_old());
      loops.refresh([=, this] { read_without_retired(query, terms, shown, done, fetches + 1); });
    });
  }

  void read_at(Instant at, const ReadOptions& options, bool with_retired, Done<Picture> done) {
    const ReadTerms terms = terms_of(options);
    with_retired = with_retired || options.sensors || !options.filter.takes_all();
    cover(at, options, terms,
          [this, at, terms, shown = options.revision, with_retired,
           done = std::move(done)](Result<Covered> covered) mutable {
            if (!covered) return done(fail(std::move(covered.error())));
            PictureQuery query = std::move(*covered).picture(at);
            if (with_retired) return read_picture(std::move(query), terms, shown, std::move(done));
            read_without_retired(std::move(query), terms, shown, std::move(done));
          });
  }

  // The newest revision is usually the last one, so the picture is asked for at that meanwhile.
  void read_with_late(Instant at, const ReadOptions& options, Done<Picture> done) {
    const auto race = std::make_shared<GuessedPicture>();
    const Uptime began = steady_now();
    ReadOptions guess = options;
    guess.revision = std::max(at, last_revision_.load());
    if (!options.revision) read_at(at, guess, false, race->take_guess());
    pin(at, options, [=, this, guesses = !options.revision](Result<ReadOptions> pinned) {
      if (!pinned) return done(fail(pinned.error()));
      const auto read = [=, this] {
        ReadOptions rest = *pinned;
        rest.wait -= steady_now() - began;
        read_at(at, rest, false, [=, this](Result<Picture> picture) {
          if (picture && guesses) last_revision_ = *picture->revision;
          done(std::move(picture));
        });
      };
      if (!guesses || pinned->revision > guess.revision) return read();
      race->then([=](Result<Picture> picture) { picture ? done(std::move(picture)) : read(); });
    });
  }

  void collect_range(Instant from, Instant to, const ReadOptions& options, Done<Records> done) {
    const ReadOptions pace{.wait = options.wait, .replica = options.replica};
    cover(to, options, terms_of(options),
          [this, from, to, pace, done = std::move(done)](Result<Covered> covered) mutable {
            if (!covered) return done(fail(std::move(covered.error())));
            done = admit(to, std::move(done));
            if (done) scan(std::move(*covered).range(from, to), pace)->collect(std::move(done));
          });
  }

  // Says which instant failed, and what the caller can do about it.
  Error explain(Error error, Instant at) const {
    if (error.code == ErrorCode::expired || error.code == ErrorCode::lost) {
      error.message = fmt::format("{} cannot be read: {}", format_instant(at), error.message);
    } else if (error.code == ErrorCode::unstable) {
      const auto known = dataset();
      std::string remedy = "wait longer, or see what holds it back with `status`";
      if (known->archive && known->state != Dataset::State::finished) {
        remedy = fmt::format("an archive is readable after `dataset finish {}`", name_);
      } else if (const Duration ahead = at - wall_now(); !known->archive && ahead > 1s) {
        remedy = fmt::format("it is still {} in the future", describe_duration(ahead));
      }
      error.message =
          fmt::format("{} is not stable yet: {}; {}", format_instant(at), error.message, remedy);
    }
    return loops.explain(std::move(error));
  }

  // Counts a read as in flight until it is done. If there are too many, fails it and gives null.
  template <class T>
  Done<T> admit(Instant at, Done<T> done) {
    if (++in_flight_ > reads_in_flight_max) {
      --in_flight_;
      done(fail(ErrorCode::overloaded, "{} reads are in flight already", reads_in_flight_max));
      return {};
    }
    return [this, at, done = std::move(done)](Result<T> result) {
      --in_flight_;
      done(result ? std::move(result) : fail(explain(std::move(result.error()), at)));
    };
  }

  void gather(Query query, const ReadTerms& terms, Done<Parts> done) {
    done = admit(instant_needed(query), std::move(done));
    if (done) gatherer.gather(std::move(query), terms, std::move(done));
  }

  std::future<Result<Parts>> gather(Query query, const ReadTerms& terms) {
    return launch<Parts>([&](auto done) { gather(std::move(query), terms, done); });
  }

  std::shared_ptr<Scan> scan(Query query, const ReadOptions& options) {
    return Scan::start(
        gatherer, std::move(query),
        [wait = options.wait, replica = options.replica] { return terms_of(wait, replica); });
  }

  // For a further page of one group.
  std::future<Result<Answer>> ask(const Question& question, const ReadOptions& options) {
    return launch<Answer>([&](auto done) {
      loops.dispatch({{question, terms_of(options), done}});
    });
  }

  Result<Answer> await(std::future<Result<Answer>> asked, Instant at) const {
    Result<Answer> answer = asked.get();
    return answer ? std::move(answer) : fail(explain(std::move(answer.error()), at));
  }

  // Gives the finder every page of its query, from all groups side by side.
  Result<> find_stretches(GapFinder& finder, const ReadOptions& options, Uptime deadline) {
    Parts parts = TRY(gather(finder.query(), terms_of(options)).get());
    while (!parts.empty()) {
      Parts unfinished;
      for (Part& part : parts) {
        auto& after = std::get<RangeQuery>(part.question.query).after;
        after = TRY(finder.add_page(part.answer));
        if (after) unfinished.push_back(std::move(part));
      }
      parts = std::move(unfinished);
      if (!parts.empty() && steady_now() > deadline)
        return fail(ErrorCode::overloaded, "finding them takes too long");
      std::vector<std::future<Result<Answer>>> asked;
      for (const Part& part : parts) asked.push_back(ask(part.question, options));
      for (std::size_t i = 0; i < parts.size(); ++i)
        parts[i].answer = TRY(await(std::move(asked[i]), finder.query().to));
    }
    return {};
  }

  Result<> stream(Scan& scan, Instant at, const std::function<Result<>(const Scan::Page&)>& each) {
    Scan::Page page;
    for (;;) {
      const auto woken = std::make_shared<std::promise<void>>();
      Result<Scan::Step> step = scan.next(page, [woken] { woken->set_value(); });
      if (!step) return fail(explain(std::move(step.error()), at));
      if (*step == Scan::Step::done) return {};
      if (*step == Scan::Step::page) TRY(each(page));
      if (*step == Scan::Step::waiting) woken->get_future().wait();
    }
  }

  Result<> read_range(RangeQuery query, const ReadOptions& options,
                      const std::function<Result<>(const Records&)>& each) {
    const Instant to = query.to;
    return stream(*scan(std::move(query), options), to,
                  [&](const Scan::Page& page) { return each(page.records); });
  }

  ReaderLoops loops{[this] { refresh(); }};
  Gatherer gatherer{loops};
  Pictures pictures{gatherer};

 private:
  Matcher matcher_{gatherer, [this] { return dataset(); }};
  Omissions omissions_;
  std::unique_ptr<Admin> admin_;
  std::string name_;
  std::atomic<std::size_t> in_flight_ = 0;
  std::atomic<Instant> last_revision_ = beginning_of_time;  // That a read chose, and was given.

  mutable std::mutex mutex_;
  std::uint64_t version_ = 0;
  std::shared_ptr<const Dataset> dataset_;
};

Reader::Reader(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Reader::~Reader() = default;

Result<std::unique_ptr<Reader>> Reader::connect(const std::string& cluster_file,
                                                const std::string& dataset, unsigned threads) {
  auto impl =
      std::make_unique<Impl>(TRY(Admin::connect(cluster_file, Role::reader, dataset)), dataset);
  TRY(impl->fetch(1s));
  const std::size_t cores = std::max(1U, std::thread::hardware_concurrency());
  const std::size_t wanted = impl->dataset()->groups.size() / groups_per_thread + 1;
  TRY(impl->loops.start(TRY(read_cluster_file(cluster_file)),
                        threads > 0 ? threads : std::min({wanted, cores, threads_max})));
  return std::unique_ptr<Reader>(new Reader(std::move(impl)));
}

void Reader::async_at(Instant at, const ReadOptions& options, Done<Picture> done) {
  if (const Result<> valid = check_instant(at); !valid) return done(fail(valid.error()));
  if (!options.is_with_late()) return impl_->read_at(at, options, false, std::move(done));
  impl_->read_with_late(at, options, std::move(done));
}

void Reader::async_range(Instant from, Instant to, const ReadOptions& options, Done<Records> done) {
  if (const Result<> valid = check_span(from, to); !valid) return done(fail(valid.error()));
  impl_->pin(to, options,
             [impl = impl_.get(), from, to, done = std::move(done)](Result<ReadOptions> pinned) {
               pinned ? impl->collect_range(from, to, *pinned, done) : done(fail(pinned.error()));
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
                       const std::function<Result<>(const Records&)>& each) {
  TRY(check_span(from, to));
  const ReadOptions pinned = TRY(with_revision(to, options));
  return impl_->read_range(TRY(impl_->cover(to, pinned)).range(from, to), pinned, each);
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
  const auto scan = impl_->scan(LateQuery{TRY(impl_->cover_now(options)).range(from, to)}, options);
  return impl_->stream(*scan, to,
                       [&](const Scan::Page& page) { return each(page.records, page.reasons); });
}

Result<> Reader::summary(Instant from, Instant to, std::uint32_t points, const ReadOptions& given,
                         const std::function<Result<>(const Summary&)>& each) {
  TRY(check_span(from, to));
  if (points == 0) return fail(ErrorCode::usage, "a summary needs at least one point");
  const ReadOptions options = TRY(with_revision(to, given));
  const ChoicePtr choice = TRY(impl_->choose(to, options));
  const SummaryQuery query{.from = from,
                           .to = to,
                           .points = points,
                           .sensors = choice->sensors,
                           .revision = impl_->revision_for(options),
                           .channels = choice->plan};
  const auto ask = [&](const Question& question) {
    return impl_->await(impl_->ask(question, options), to);
  };
  return merge_summaries(TRY(impl_->gather(query, terms_of(options)).get()), choice->narrowed, ask,
                         each);
}

Result<> Reader::events(Instant from, Instant to, const std::vector<std::string>& conditions,
                        const ReadOptions& given,
                        const std::function<Result<>(std::span<const Event>)>& each) {
  TRY(check_span(from, to));
  std::vector<Condition> parsed;
  parsed.reserve(conditions.size());
  for (const std::string& text : conditions) parsed.push_back(TRY(parse_condition(text)));
  const ReadOptions options = TRY(with_revision(to, given));
  const auto in_view = [revision = impl_->revision_for(options)](RangeQuery query) {
    query.revision = revision;
    return query;
  };
  const ChoicePtr choice = TRY(impl_->choose(to, options));
  EventFinder finder = TRY(EventFinder::of(*choice, std::move(parsed), options.channels));
  const auto scan = impl_->scan(in_view(finder.query(from, to)), options);
  if (from > beginning_of_time) {
    ReadOptions whole = options;
    whole.sensors = finder.sensors();
    whole.channels.clear();
    TRY(finder.start(*TRY(at(from, whole)).records, from, [&](RangeQuery query, const auto& take) {
      return impl_->read_range(in_view(std::move(query)), options, take);
    }));
  }
  return impl_->stream(*scan, to, [&](const Scan::Page& page) -> Result<> {
    const std::span<const Event> events = TRY(finder.take(page.records));
    return events.empty() ? Result<>() : each(events);
  });
}

Result<Gaps> Reader::gaps(Instant from, Instant to, const ReadOptions& options,
                          const GapEffort& effort) {
  TRY(check_span(from, to));
  const Uptime deadline = effort.budget ? steady_now() + *effort.budget : never;
  const ChoicePtr choice = TRY(impl_->choose(to, of_final_view(options)));
  Gaps found{.dataset = choice->dataset};
  if (choice->sensors.empty() || from == to) return found;
  ReadOptions plain{.sensors = choice->sensors, .wait = options.wait, .replica = options.replica};
  GapFinder finder(*choice->dataset, choice->sensors, from, to);
  TRY(impl_->find_stretches(finder, plain, deadline));
  if (from > beginning_of_time) finder.add_start(*TRY(at(from, plain)).records);
  Instant end = end_of_time;
  if (choice->dataset->archive) {
    const Picture last =
        TRY(at(end_of_time - 1ns, {.wait = options.wait, .replica = options.replica}));
    end = last.records->empty() ? beginning_of_time : std::ranges::max(last.records->stamp);
  }
  found.gaps = finder.finish(end);
  if (effort.counts_late && !found.gaps.empty()) {
    plain.sensors->clear();
    for (const Gap& gap : found.gaps) plain.sensors->push_back(gap.sensor);
    const Instant first = std::ranges::min(found.gaps, {}, &Gap::from).from;
    const Instant last = std::ranges::max(found.gaps, {}, &Gap::to).to;
    TRY(rejected(first, last, plain, [&](const Records& late, auto reasons) -> Result<> {
      count_late(late, reasons, found.gaps);
      return {};
    }));
  }
  conclude_gaps(*choice->dataset, found.gaps);
  return found;
}

Result<Digest> Reader::digest(Instant at, const ReadOptions& options) {
  return launch<Digest>([&](auto done) { async_digest(at, options, done); }).get();
}

std::vector<Result<ReplicaDigest>> Reader::verify(Instant at, Duration wait) {
  constexpr unsigned roster_size = 3;
  if (const Result<> valid = check_instant(at); !valid) return {roster_size, fail(valid.error())};
  std::vector<std::future<Result<Parts>>> reads;
  for (unsigned position = 0; position < roster_size; ++position) {
    reads.push_back(impl_->gather(DigestQuery{at}, terms_of(wait, position)));
  }
  std::vector<Result<ReplicaDigest>> digests;
  for (auto& read : reads) {
    const Result<Parts> parts = read.get();
    digests.push_back(parts ? add_digests(*parts) : fail(parts.error()));
  }
  return digests;
}

Result<Instant> Reader::stable(const ReadOptions& options) {
  const bool any_group = is_filtered(options) && !fetch_dataset()->has_names(options.filter);
  const ReadOptions named{.sensors = options.sensors, .filter = options.filter};
  const Selection sensors = any_group ? Selection() : TRY(impl_->cover_now(named)).sensors;
  ReadTerms terms = terms_of(options);
  terms.frontier_only = true;
  const PictureQuery query{beginning_of_time, sensors};
  return least_frontier(TRY(impl_->gather(query, terms).get()));
}

void Reader::reserve_pictures(std::size_t count) {
  const auto known = dataset();
  std::size_t value_bytes = 0;
  for (const Sensor& sensor : known->sensors) value_bytes += size_of(sensor.schema->layout);
  impl_->pictures.frames().reserve(count, known->sensors.size(), value_bytes);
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
  return CatalogView{TRY(dataset_of(picture, options)), picture.records->sensor};
}

Result<std::shared_ptr<const Dataset>> Reader::dataset_of(const Picture& picture,
                                                          const ReadOptions& options) {
  return impl_->view(TRY(impl_->dataset_with(picture.records->sensor)), picture.at, options);
}

Result<CatalogView> Reader::catalog_now(const ReadOptions& options) {
  const ChoicePtr choice = TRY(impl_->choose_now(options));
  return CatalogView{choice->narrowed, choice->sensors};
}

}  // namespace freezeframe
