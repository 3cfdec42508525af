#include "frontend/answer_output.h"

#include "base/fail.h"
#include "client/read_options.h"
#include "freezeframe/grid.h"
#include "tables/answer_tables.h"
#include "tables/arrow_stream.h"
#include "tables/range_rows.h"
#include "text/event_printer.h"
#include "text/gap_printer.h"
#include "text/ranking_printer.h"
#include "text/record_printer.h"
#include "text/summary_printer.h"

namespace freezeframe {
namespace {

using tables::ArrowStream;
using tables::RecordKind;

// The catalogue is fetched only once records have come, since that of rejected ones may grow until
// then.
class RecordOutput {
 public:
  RecordOutput(const AnswerOutput& output, RecordKind kind,
               std::function<Result<CatalogView>()> catalog)
      : output_(output), kind_(kind), catalog_(std::move(catalog)) {}

  Result<> add(const tables::PagePart& page, std::optional<Instant> revision = {}) {
    TRY(open());
    if (arrow_)
      return table_->stream(page, arrow_->rows, [this](auto&) { return arrow_->flush(); });
    text_.clear();
    TRY(has_pictures() ? printer_->print_picture(text_, page.at, page.records, revision)
                       : printer_->print_rows(text_, page.records, page.reasons));
    return output_.write(text_);
  }

  // An empty answer still has its headings.
  Result<> finish() {
    TRY(open());
    if (arrow_) return arrow_->finish();
    if (has_pictures() && output_.notation != Notation::csv) return {};
    text_.clear();
    TRY(printer_->print_rows(text_, {}));
    printer_->finish(text_);
    return text_.empty() ? Result<>() : output_.write(text_);
  }

 private:
  bool has_pictures() const {
    return kind_ == RecordKind::picture || kind_ == RecordKind::pictures;
  }

  Result<> open() {
    if (arrow_ || printer_) return {};
    const CatalogView catalog = TRY(catalog_());
    if (output_.is_arrow) {
      table_ = std::make_unique<tables::RecordTable>(catalog, kind_, output_.is_long);
      arrow_ = std::make_unique<ArrowStream>(table_->specs(), output_.write);
    } else {
      using enum RecordPrinter::Kind;
      const auto kind = has_pictures() ? picture : kind_ == RecordKind::range ? range : rejected;
      printer_ = std::make_unique<RecordPrinter>(kind, output_.notation, catalog.dataset,
                                                 catalog.sensors, output_.is_long);
      printer_->pass_on = output_.write;
    }
    return {};
  }

  const AnswerOutput& output_;
  const RecordKind kind_;
  std::function<Result<CatalogView>()> catalog_;
  std::unique_ptr<tables::RecordTable> table_;
  std::unique_ptr<ArrowStream> arrow_;
  std::unique_ptr<RecordPrinter> printer_;
  std::string text_;
};

// One sensor may have so many cells that their text would take a gigabyte.
Result<> in_parts(const Summary& whole, const std::function<Result<>(const Summary&)>& each) {
  constexpr std::size_t cells_max = 4096;
  if (whole.cells.size() <= cells_max) return each(whole);
  const std::size_t windows = whole.windows.size();
  const std::size_t step = std::max<std::size_t>(cells_max * windows / whole.cells.size(), 1);
  for (std::size_t first = 0; first < windows; first += step) {
    const auto part_of = [&](const auto& all) {
      const std::size_t width = all.size() / windows;
      const auto part =
          std::span(all).subspan(first * width, std::min(step, windows - first) * width);
      return std::vector(part.begin(), part.end());
    };
    TRY(each({whole.sensor, part_of(whole.windows), part_of(whole.cells), part_of(whole.bad),
              whole.dataset, part_of(whole.integers)}));
  }
  return {};
}

Result<> write_whole(ArrowStream stream, const auto& answer) {
  tables::add_rows(stream.rows, answer);
  return stream.finish();
}

}  // namespace

Result<> AnswerOutput::picture(const Picture& picture) const {
  RecordOutput output(*this, RecordKind::picture, [&]() -> Result<CatalogView> {
    const auto dataset = TRY(reader.dataset_of(picture, options));
    return CatalogView{dataset, picture.records->sensor};
  });
  TRY(output.add({.records = *picture.records, .at = picture.at}, picture.revision));
  return output.finish();
}

Result<std::size_t> AnswerOutput::range(Instant from, Instant to, RangeOrder order) const {
  if (is_arrow) {
    TRY(reads::check_span(from, to));
    const ReadOptions pinned = TRY(reader.with_revision(to, options));
    const tables::RecordTable table(TRY(reader.catalog_at(to, pinned)), RecordKind::range, is_long);
    ArrowStream stream(table.specs(), write);
    // A range by time has the same bytes every time, so its batches have one size.
    const std::size_t batch = tables::rows_in_a_batch(table.specs());
    const tables::BatchSize size{batch, order == RangeOrder::time ? batch : SIZE_MAX};
    const std::size_t count =
        TRY(tables::stream_rows({reader, from, to, pinned, order}, table, size,
                                [&](const tables::Rows& rows) { return stream.write(rows); }));
    TRY(stream.finish());
    return count;
  }
  RecordOutput output(*this, RecordKind::range, [&] { return reader.catalog_at(to, options); });
  std::size_t count = 0;
  const auto add = [&](const Records& records) {
    count += records.size();
    return output.add({records});
  };
  TRY(reader.range(from, to, options, add, order));
  TRY(output.finish());
  return count;
}

Result<std::size_t> AnswerOutput::pictures(Instant from, Instant to, Duration step) const {
  RecordOutput output(*this, RecordKind::pictures, [&] { return reader.catalog_at(to, options); });
  std::size_t count = 0;
  TRY(pictures_every(reader, from, to, step, options, [&](const Picture& each) {
    ++count;
    return output.add({.records = *each.records, .at = each.at}, each.revision);
  }));
  TRY(output.finish());
  return count;
}

Result<> AnswerOutput::rejected(Instant from, Instant to, bool every_reason) const {
  RecordOutput output(*this, RecordKind::rejected,
                      [&] { return reader.catalog_of_rejected(to, options); });
  const EachRejected add = [&](const Records& records, std::span<const Verdict> reasons) {
    return output.add({.records = records, .reasons = reasons});
  };
  TRY(reader.rejected(from, to, options, every_reason ? add : only_late(add)));
  return output.finish();
}

Result<> AnswerOutput::summary(Instant from, Instant to, std::uint32_t points,
                               std::optional<Duration> step) const {
  SummaryPrinter printer(notation);
  ArrowStream stream(tables::summary_columns(), write);
  const auto add_part = [&](const Summary& part) {
    is_arrow ? tables::add_rows(stream.rows, part) : printer.add(part);
    return is_arrow ? stream.flush_if_full() : write(printer.take());
  };
  const auto add = [&](const Summary& each) {
    return notation == Notation::table && !is_arrow ? add_part(each) : in_parts(each, add_part);
  };
  TRY(step ? summary_every(reader, from, to, *step, options, add)
           : reader.summary(from, to, points, options, add));
  return is_arrow ? stream.finish() : write(printer.take());
}

Result<std::size_t> AnswerOutput::events(Instant from, Instant to,
                                         const std::vector<std::string>& conditions) const {
  EventPrinter printer(notation);
  ArrowStream stream(tables::event_columns(), write);
  std::size_t count = 0;
  TRY(reader.events(from, to, conditions, options, [&](std::span<const Event> some) {
    count += some.size();
    is_arrow ? tables::add_rows(stream.rows, some) : printer.add(some);
    return is_arrow ? stream.flush_if_full() : write(printer.take_ready());
  }));
  TRY(is_arrow ? stream.finish() : write(printer.take()));
  return count;
}

Result<> AnswerOutput::ranking(Instant from, Instant to, const std::string& condition) const {
  const std::vector<Deviation> ranked = TRY(rank_sensors(reader, from, to, condition, options));
  if (is_arrow) return write_whole({tables::ranking_columns(), write}, ranked);
  return write(print_ranking(ranked, notation));
}

Result<> AnswerOutput::gaps(const Gaps& found) const {
  if (is_arrow) return write_whole({tables::gap_columns(found.counts_late), write}, found);
  return write(print_gaps(*found.dataset, found.gaps, found.counts_late, notation));
}

EachRejected only_late(EachRejected each) {
  return [each = std::move(each)](const Records& records, std::span<const Verdict> reasons) {
    std::vector<std::uint32_t> rows;
    for (std::uint32_t row = 0; row < records.size(); ++row) {
      if (reasons[row] == Verdict::late) rows.push_back(row);
    }
    Records late;
    late.append(records, rows);
    return each(late, std::vector(rows.size(), Verdict::late));
  };
}

}  // namespace freezeframe
