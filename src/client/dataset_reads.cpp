#include "client/dataset_reads.h"

#include <thread>

#include "client/ask_ahead.h"
#include "client/scan_threads.h"
#include "client/timing.h"
#include "reader/asked_ahead.h"
#include "reader/units.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe::reads {

DatasetReads::DatasetReads(std::unique_ptr<Admin> admin, std::string name, CatalogUse use)
    : admin_(std::move(admin)), name_(std::move(name)), holds_all_(use == CatalogUse::whole) {
  admin_->hold_only(std::make_shared<directory::Wishes>(use));
  admin_->wish(name_, {.all = holds_all_});
  if (!holds_all_) matcher_.chooser().on_wish = std::bind_front(&Admin::wish, admin_.get(), name_);
}

bool DatasetReads::holds(const Wanted& wanted) {
  if (holds_all_) return true;
  const directory::Wish wish = wish_for(wanted);
  admin_->wish(name_, wish);
  return lacking(*dataset(), wish).empty();
}

Result<> DatasetReads::fetch_sensors(const Wanted& wanted) {
  for (unsigned fetches = 0; !holds(wanted); ++fetches) {
    if (fetches == fetches_max) return directory::not_fetched();
    refresh();
    TRY(check_not_dropped());
  }
  return {};
}

Result<> DatasetReads::fetch(Duration wait) {
  const Result<CatalogPtr> fetched = admin_->catalog(wait);
  if (!fetched && fetched.error().code == ErrorCode::not_found) {
    const std::lock_guard lock(mutex_);
    dropped_ = Error{ErrorCode::lost, fetched.error().message};
  }
  const CatalogPtr catalog = TRY(fetched);
  const Dataset* found = TRY(catalog->dataset(name_));
  const std::lock_guard lock(mutex_);
  if (dataset_.get() == found || catalog->version < version_) return {};
  gatherer.update([&](Placement& placement) { placement.absorb(*catalog, *found); });
  version_ = catalog->version;
  dataset_ = {catalog, found};
  gatherer.set_lost(found->lost_spans());
  return {};
}

bool DatasetReads::refresh() {
  const Uptime deadline = steady_now() + freezeframe::timing::fixing_wait;
  for (;; std::this_thread::sleep_for(freezeframe::timing::fixing_pause)) {
    const std::lock_guard lock(fetching_);
    if (!fetch(directory::timing::brief_wait) || admin_->stale()) return false;
    const DatasetPtr known = dataset();
    const std::uint64_t heard = std::min(labels_heard(), known->settings_version);
    if (steady_now() >= deadline) awaited_in_vain_ = heard;
    const auto is_awaited = [&](std::size_t place) {
      const std::uint64_t version = known->label_changes[place].version;
      return awaited_in_vain_ < version && version <= heard;
    };
    if (std::ranges::none_of(known->unfixed_changes, is_awaited)) return true;
  }
}

std::shared_ptr<const Dataset> DatasetReads::dataset() const {
  const std::lock_guard lock(mutex_);
  return dataset_;
}

Result<> DatasetReads::check_not_dropped() const {
  const std::lock_guard lock(mutex_);
  return dropped_ ? fail(*dropped_) : Result<>();
}

void DatasetReads::choose(Instant at, const ReadOptions& options, const ReadTerms& terms,
                          Done<ChoicePtr> done) {
  done = admit(at, std::move(done));
  if (done) matcher_.match(wanted_by(options), at, terms, std::move(done), revision_for(options));
}

Result<ChoicePtr> DatasetReads::choose(Instant at, const ReadOptions& options) {
  return launch<ChoicePtr>([&](auto done) { choose(at, options, terms_of(options), done); }).get();
}

Result<ChoicePtr> DatasetReads::choose_for_conditions(Instant at, const ReadOptions& options,
                                                      std::span<const std::string> conditions,
                                                      Kin kin) {
  Wanted wanted = wanted_by(options);
  add_expressions(conditions, wanted);
  wanted.kin = kin;
  return launch<ChoicePtr>([&](Done<ChoicePtr> done) {
           done = admit(at, std::move(done));
           if (done)
             matcher_.match(wanted, at, terms_of(options), std::move(done), revision_for(options));
         })
      .get();
}

Result<ChoicePtr> DatasetReads::choose_known(const ReadOptions& options, Instant names_at,
                                             SensorId unrecorded) {
  TRY(check_not_dropped());
  Wanted wanted = wanted_by(options);
  wanted.unrecorded.from = unrecorded;
  wanted.current_names |= names_at >= last_instant;
  if (names_at >= last_instant && !wanted.classes_at) wanted.classes_at = Instant::max();
  return matcher_.chooser().choose(dataset(), names_at, wanted);
}

void DatasetReads::cover(Instant at, const ReadOptions& options, const ReadTerms& terms,
                         Done<Covered> done) {
  const Revision revision = revision_for(options);
  if (!needs_catalog(options)) {
    Wanted wanted = wanted_by(options);
    if (holds(wanted) || is_rehearsal(terms.ahead))
      return done(Covered{std::move(wanted.ids), {}, revision});
    // A sensor that is not held is sought in every group.
    return loops.refresh([this, wanted, revision, done = std::move(done)] {
      if (!holds(wanted) && (!wanted.ids || !wanted.classes.empty()))
        return done(directory::not_fetched());
      done(Covered{wanted.ids, {}, revision});
    });
  }
  choose(at, options, terms,
         [picks = !options.channels.empty(), revision,
          done = std::move(done)](Result<ChoicePtr> choice) {
           if (!choice) return done(fail(std::move(choice.error())));
           done(Covered::by(**choice, picks, revision));
         });
}

Result<Covered> DatasetReads::cover(Instant at, const ReadOptions& options) {
  return launch<Covered>([&](auto done) { cover(at, options, terms_of(options), done); }).get();
}

Result<Covered> DatasetReads::cover_known(const ReadOptions& options, Instant names_at) {
  if (!needs_catalog(options)) return Covered{wanted_by(options).ids};
  return Covered::by(*TRY(choose_known(options, names_at)), !options.channels.empty());
}

DatasetPtr DatasetReads::view(const DatasetPtr& latest, Instant at, const ReadOptions& options) {
  Chooser& chooser = matcher_.chooser();
  const DatasetPtr angled = chooser.with_angles(latest, names_of(at, options));
  return chooser.view(chooser.with_aliases(angled, options.aliases), names_of(at, options),
                      options.channels);
}

DatasetPtr DatasetReads::shown(const DatasetPtr& latest, Instant at, const ReadOptions& options) {
  const DatasetPtr stored = view(latest, at, options);
  return options.counts ? stored : matcher_.chooser().in_units(stored);
}

// Channels never change, so the names of any instant will do.
Result<Records> DatasetReads::shown(const Records& records, const ReadOptions& options) {
  Chooser& chooser = matcher_.chooser();
  const DatasetPtr named = chooser.with_aliases(dataset(), options.aliases);
  return in_units(records, *chooser.view(named, Instant::max(), options.channels));
}

Result<> DatasetReads::show(const Records& records, const ReadOptions& options,
                            const std::function<Result<>(const Records&)>& each) {
  if (options.counts || !has_counts(records)) return each(records);
  const SensorId newest = std::ranges::max(records.sensor);
  if (dataset()->find(newest) == nullptr) TRY(dataset_with({&newest, 1}));
  return each(TRY(shown(records, options)));
}

void DatasetReads::show_at(Instant at, const ReadOptions& options, Done<Picture> done,
                           bool with_departed) {
  if (!options.counts) {
    done = [this,
            wanted =
                ReadOptions{
                    .wait = options.wait, .channels = options.channels, .aliases = options.aliases},
            done = std::move(done)](Result<Picture> picture) {
      if (!picture || !has_counts(*picture->records)) return done(std::move(picture));
      await_sensors(*picture->records, wanted, [=, this]() mutable {
        Result<Records> records = shown(*picture->records, wanted);
        if (!records) return done(fail(records.error()));
        picture->records = std::make_shared<const Records>(std::move(*records));
        done(std::move(picture));
      });
    };
  }
  if (!options.is_with_late() || with_departed)
    return read_at(at, options, with_departed, std::move(done));
  read_with_late(at, options, std::move(done));
}

void DatasetReads::show_range(Instant from, Instant to, const ReadOptions& options,
                              Done<Records> done) {
  collect_range(from, to, options, [this, options, done = std::move(done)](Result<Records> read) {
    if (options.counts || !read || !has_counts(*read)) return done(std::move(read));
    const auto records = std::make_shared<const Records>(std::move(*read));
    await_sensors(*records, options, [=, this] { done(shown(*records, options)); });
  });
}

void DatasetReads::await_sensors(const Records& records, const ReadOptions& options,
                                 std::function<void()> then) {
  if (dataset()->find(std::ranges::max(records.sensor)) != nullptr) return then();
  loops.refresh_within(terms_of(options), std::move(then));
}

Result<DatasetPtr> DatasetReads::dataset_with(std::span<const SensorId> sensors) {
  const std::uint64_t heard = labels_heard();
  for (unsigned fetches = 0;; ++fetches) {
    DatasetPtr known = dataset();
    if (sensors.empty()) return known;
    const auto is_held = [&](SensorId id) { return known->find(id) != nullptr; };
    if (!(known->is_whole() ? is_held(sensors.back()) : std::ranges::all_of(sensors, is_held))) {
      admin_->wish(name_, {.ids{sensors.begin(), sensors.end()}});
    } else if (known->knows_labels(heard, sensors) && !lacks_a_loss(*known, gatherer)) {
      return known;
    }
    if (fetches == fetches_max) return catalog_too_old();
    refresh();
  }
}

std::uint64_t DatasetReads::labels_heard() {
  return gatherer.update([](Placement& known) { return known.labels_version(); });
}

void DatasetReads::read_picture(PictureQuery query, const ReadTerms& terms, Revision shown,
                                Done<Picture> done) {
  done = admit(query.at, std::move(done));
  if (!done) return;
  const auto gathered = std::make_shared<Instant>();
  auto finish = [at = query.at, shown, gathered, done = std::move(done)](auto records) {
    if (!records) return done(fail(std::move(records.error())));
    done(Picture{at, std::move(*records), *gathered, shown});
  };
  pictures.read(std::move(query), terms, std::move(finish), [gathered] { *gathered = wall_now(); });
}

void DatasetReads::read_without_retired(PictureQuery query, const ReadTerms& terms, Revision shown,
                                        Done<Picture> done, unsigned fetches) {
  const DatasetPtr known = dataset();
  query.omissions = omissions_.at(known, query.at);
  read_picture(query, terms, shown, [=, this, done = std::move(done)](Result<Picture> picture) {
    const auto heard = gatherer.update([](Placement& map) { return map.omissions_version(); });
    if (!picture || is_rehearsal(terms.ahead) ||
        (knows_labels_in(terms.classes.names, *known, heard) && !lacks_a_loss(*known, gatherer)))
      return done(std::move(picture));
    if (fetches == fetches_max) return done(catalog_too_old());
    loops.refresh_within(
        terms, [=, this] { read_without_retired(query, terms, shown, done, fetches + 1); });
  });
}

void DatasetReads::read_at(Instant at, const ReadOptions& options, bool with_retired,
                           Done<Picture> done) {
  ReadTerms terms = terms_of(options);
  terms.classes.with_departed = with_retired;
  // Which sensors a class has, and which have left the pictures, are labels too.
  if (!options.sensors && options.filter.takes_all()) {
    done = [this, use = LabelsUse{names_of(at, options)}, classes = options.classes,
            done = std::move(done)](Result<Picture> picture) {
      const Result<> kept = picture ? use.check_classes(*dataset(), classes) : Result<>();
      done(kept ? std::move(picture) : fail(kept.error()));
    };
  }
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

void DatasetReads::collect_range(Instant from, Instant to, const ReadOptions& options,
                                 Done<Records> done) {
  const ReadOptions pace = pace_of(options);
  cover(to, options, terms_of(options),
        [this, from, to, pace, done = std::move(done)](Result<Covered> covered) mutable {
          if (!covered) return done(fail(std::move(covered.error())));
          done = admit(to, std::move(done));
          if (done) scan(std::move(*covered).range(from, to), pace)->collect(std::move(done));
        });
}

Error DatasetReads::explain(Error error, Instant at) const {
  if (const Result<> there = check_not_dropped(); !there) return there.error();
  if (error.code == ErrorCode::expired || error.code == ErrorCode::lost) {
    // A read of the late log waits for no instant.
    if (at != beginning_of_time)
      error.message = fmt::format("{} cannot be read: {}", format_instant(at), error.message);
  } else if (error.code == ErrorCode::unstable) {
    const auto known = dataset();
    // Only a read of the late log has no end in a live dataset.
    const bool is_endless = !known->archive && at >= last_instant - 1ns;
    std::string remedy = "wait longer, or see what holds it back with `status`";
    if (known->archive && known->state != Dataset::State::finished) {
      remedy = fmt::format("an archive is readable after `dataset finish {}`", name_);
    } else if (const Duration ahead = is_endless ? Duration() : at - wall_now();
               !known->archive && ahead > 1s) {
      remedy = fmt::format("it is still {} in the future", describe_duration(ahead));
    } else if (!known->classes.empty() && -ahead < known->longest_lateness()) {
      const LatenessClass slowest =
          std::ranges::max(known->all_classes(), {}, &LatenessClass::lateness);
      remedy += fmt::format(
          ". Class '{}' has a lateness of {}, and a read of only other classes does not wait for "
          "it",
          slowest.name, format_duration(slowest.lateness));
    }
    error.message =
        fmt::format("{} is not stable yet: {}; {}",
                    is_endless ? "the late log" : format_instant(at), error.message, remedy);
  }
  return loops.explain(std::move(error));
}

void DatasetReads::gather(Query query, const ReadTerms& terms, Done<Parts> done) {
  done = admit(instant_needed(query), std::move(done));
  if (done) gatherer.gather(std::move(query), terms, std::move(done));
}

std::future<Result<Parts>> DatasetReads::gather(Query query, const ReadTerms& terms) {
  return launch<Parts>([&](auto done) { gather(std::move(query), terms, done); });
}

std::shared_ptr<Scan> DatasetReads::scan(Query query, const ReadOptions& options,
                                         ScanManner manner) {
  return Scan::start(
      gatherer, std::move(query), [pace = pace_of(options)] { return terms_of(pace); }, manner);
}

Result<std::shared_ptr<Scan>> DatasetReads::scan_range(Reader& reader, Instant from, Instant to,
                                                       const ReadOptions& options,
                                                       ScanManner manner) {
  const auto start = [&](const ReadOptions& own) -> Result<std::shared_ptr<Scan>> {
    return scan(TRY(cover(to, own)).range(from, to), own, manner);
  };
  if (!needs_catalog(options)) return start(options);
  return start(ask_ahead(reader, options, start));
}

// Its last instant is stable only once it is finished, and then it gains no record.
std::future<Result<Instant>> DatasetReads::end_of_archive(const ReadOptions& options) {
  return launch<Instant>([&](Done<Instant> done) {
    if (const Instant known = archive_end_; known != end_of_time) return done(known);
    const ReadOptions all{.wait = options.wait, .replica = options.replica, .ahead = options.ahead};
    read_at(last_instant, all, false,
            [this, done, is_real = !is_rehearsal(options.ahead)](const Result<Picture>& last) {
              if (!last) return done(fail(last.error()));
              const std::vector<Instant>& stamps = last->records->stamp;
              const Instant end = stamps.empty() ? beginning_of_time : std::ranges::max(stamps);
              if (is_real) archive_end_ = end;
              done(end);
            });
  });
}

std::future<Result<Answer>> DatasetReads::ask(const Question& question,
                                              const ReadOptions& options) {
  return launch<Answer>([&](auto done) {
    gatherer.ask_further({{question, terms_of(options), done}});
  });
}

Result<Answer> DatasetReads::await(std::future<Result<Answer>> asked, Instant at) const {
  Result<Answer> answer = asked.get();
  return answer ? std::move(answer) : fail(explain(std::move(answer.error()), at));
}

Result<> DatasetReads::find_stretches(GapFinder& finder, const ReadOptions& options,
                                      Uptime deadline) {
  Parts parts = TRY(gather(finder.query(), terms_of(options)).get());
  while (!parts.empty()) {
    Parts unfinished;
    for (Part& part : parts) {
      auto& after = std::get<RangeQuery>(part.question.query).after;
      after = TRY(finder.add_page(part.question.group, part.answer));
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

Result<> DatasetReads::stream(Scan& scan, Instant at,
                              const std::function<Result<>(const Scan::Page&)>& each) {
  return work_through(*this, scan, at, [&] { return work_for_pages(each); });
}

Result<> DatasetReads::read_range(RangeQuery query, const ReadOptions& options,
                                  const std::function<Result<>(const Records&)>& each,
                                  RangeOrder order) {
  const Instant to = query.to;
  return stream(*scan(std::move(query), options, {order}), to,
                [&](const Scan::Page& page) { return each(page.records); });
}

}  // namespace freezeframe::reads
