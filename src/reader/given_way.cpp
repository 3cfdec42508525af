#include "reader/given_way.h"

#include <map>

#include "base/fail.h"
#include "reader/scan.h"
#include "wire/amendment_keys.h"

namespace freezeframe::reads {
namespace {

// Every request of the read carries them: about 2 MB.
constexpr std::size_t runs_max = 1 << 15;

using Done = std::function<void(Result<RowsGivenWay>)>;

FileRow file_row(const Records& records, std::size_t row) {
  return {position_of(records, row), records.time[row]};
}

// The rows that the joined picture would show of those sensors.
Result<std::vector<FileRow>> rows_pictured(const Parts& parts,
                                           const std::vector<SensorId>& sensors) {
  std::map<SensorId, FileRow> latest;
  Records records;
  for (const Part& part : parts) {
    TRY(decode_picture(part.answer, records));
    for (std::size_t row = 0; row < records.size(); ++row) {
      if (!std::ranges::binary_search(sensors, records.sensor[row])) continue;
      const FileRow own = file_row(records, row);
      FileRow& known = latest.try_emplace(records.sensor[row], own).first->second;
      if (own.position > known.position) known = own;
    }
  }
  std::vector<FileRow> rows;
  for (const auto& [sensor, row] : latest) {
    if (gives_way_across_groups(row.position.key)) rows.push_back(row);
  }
  return rows;
}

// One step at a time, each begun by the answer to the last.
class Search : public std::enable_shared_from_this<Search> {
 public:
  Search(Gatherer& gatherer, const Query& query, const ReadTerms& terms, Done done)
      : gatherer_(gatherer),
        at_(instant_needed(query)),
        revision_(revision_of(query)),
        terms_(terms),
        is_of_a_summary_(std::holds_alternative<SummaryQuery>(query)),
        done_(std::move(done)) {}

  // A row that gives way may uncover another, so those sensors' picture is taken again.
  void in_picture(const Parts& parts, const std::vector<SensorId>& sensors) {
    Result<std::vector<FileRow>> rows = rows_pictured(parts, sensors);
    if (!rows) return done_(fail(std::move(rows.error())));
    if (rows->empty()) return finish();
    judge(std::move(*rows), [this](const std::vector<SensorId>& uncovered) {
      if (uncovered.empty()) return finish();
      const PictureQuery again{
          .at = at_, .sensors = uncovered, .revision = revision_, .given_way = sorted_runs()};
      gatherer_.gather(again, terms_, [self = shared_from_this(), uncovered](Result<Parts> next) {
        next ? self->in_picture(*next, uncovered) : self->done_(fail(std::move(next.error())));
      });
    });
  }

  void in_span(Instant from, std::vector<SensorId> sensors) {
    sensors_ = std::move(sensors);
    const RangeQuery rows{.from = from,
                          .to = at_,
                          .sensors = sensors_,
                          .revision = revision_,
                          .file_rows_only = true};
    scan_ = Scan::start(gatherer_, rows, [terms = terms_] { return terms; });
    take_page();
  }

 private:
  void take_page() {
    const Result<Scan::Step> step =
        scan_->next(page_, [self = shared_from_this()] { self->take_page(); });
    if (!step) return give_up(step.error());
    if (*step == Scan::Step::waiting) return;
    if (*step == Scan::Step::done) return finish();
    // A rival may expire while it is sought, but only with the span, which a read then finds.
    must_read_again_ = true;
    std::vector<FileRow> rows;
    rows.reserve(page_.records.size());
    for (std::size_t row = 0; row < page_.records.size(); ++row)
      rows.push_back(file_row(page_.records, row));
    judge(std::move(rows), [this](const std::vector<SensorId>&) { take_page(); });
  }

  // Asks the rows' groups. `then` is given the sensors of the rows that have given way.
  void judge(std::vector<FileRow> rows, std::function<void(const std::vector<SensorId>&)> then) {
    std::set<SensorId> sensors;
    for (const FileRow& row : rows) sensors.insert(row.position.key.sensor);
    const PictureQuery query{.at = at_,
                             .sensors = std::vector(sensors.begin(), sensors.end()),
                             .revision = revision_,
                             .doubted = rows};
    gatherer_.gather(query, terms_,
                     [self = shared_from_this(), rows = std::move(rows),
                      then = std::move(then)](const Result<Parts>& parts) {
                       const auto noted = parts ? self->note(rows, *parts) : fail(parts.error());
                       noted ? then(*noted) : self->give_up(noted.error());
                     });
  }

  // A span's rows come in order, and a picture's in reverse. None is skipped that the answer could
  // show, so those that give way one after another make one run.
  Result<std::vector<SensorId>> note(const std::vector<FileRow>& rows, const Parts& parts) {
    std::vector<bool> rivalled(rows.size());
    for (const Part& part : parts) {
      for (const std::uint32_t place : part.answer.content.rivalled) {
        if (place >= rows.size()) return malformed(part.answer);
        rivalled[place] = true;
      }
    }
    std::vector<SensorId> sensors;
    for (std::size_t place = 0; place < rows.size(); ++place) {
      const RangePosition& row = rows[place].position;
      if (!rivalled[place]) {
        open_runs_.erase(row.key.sensor);
        continue;
      }
      const auto [open, is_new] = open_runs_.try_emplace(row.key.sensor, runs_.size());
      GivenWay& run = is_new ? runs_.emplace_back(row, row) : runs_[open->second];
      run = {std::min(run.first, row), std::max(run.last, row)};
      sensors.push_back(row.key.sensor);
    }
    if (runs_.size() <= runs_max) return sensors;
    return fail(ErrorCode::usage,
                "files' rows and moved sensors' late records alternate over {} times: ask for "
                "fewer sensors, or a shorter span",
                runs_max);
  }

  std::vector<GivenWay> sorted_runs() const {
    std::vector<GivenWay> runs = runs_;
    std::ranges::sort(runs, {},
                      [](const GivenWay& run) { return sensor_then_position(run.first); });
    return runs;
  }

  // Rollups may still answer, and few sensors have any rows.
  void give_up(const Error& error) {
    if (!is_of_a_summary_ || error.code != ErrorCode::expired) return done_(fail(error));
    std::vector<GivenWay> unknown;
    for (const SensorId sensor : sensors_) {
      const RangePosition none{{beginning_of_time}, {sensor}};
      unknown.push_back({none, none, true});
    }
    done_(std::move(unknown));
  }

  void finish() { done_(must_read_again_ || !runs_.empty() ? sorted_runs() : RowsGivenWay()); }

  Gatherer& gatherer_;
  const Instant at_;
  const Revision revision_;
  const ReadTerms terms_;
  const bool is_of_a_summary_;
  std::vector<SensorId> sensors_;  // Of a span.
  const Done done_;
  std::shared_ptr<Scan> scan_;
  Scan::Page page_;
  bool must_read_again_ = false;
  std::vector<GivenWay> runs_;
  std::map<SensorId, std::size_t> open_runs_;  // Of the sensors whose last row gave way.
};

}  // namespace

bool may_show_file_rows(const Query& query) {
  if (!revision_of(query) || tells_of_rivals(query)) return false;
  if (const auto* picture = std::get_if<PictureQuery>(&query)) return !picture->last_only;
  const auto* range = std::get_if<RangeQuery>(&query);
  return range == nullptr || !range->file_rows_only;
}

void find_given_way(Gatherer& gatherer, const Query& query, std::vector<SensorId> moved,
                    const Parts& parts, const ReadTerms& terms, Done done) {
  const auto search = std::make_shared<Search>(gatherer, query, terms, std::move(done));
  if (std::holds_alternative<PictureQuery>(query)) return search->in_picture(parts, moved);
  const auto* range = std::get_if<RangeQuery>(&query);
  search->in_span(range != nullptr ? range->from : std::get<SummaryQuery>(query).from,
                  std::move(moved));
}

}  // namespace freezeframe::reads
