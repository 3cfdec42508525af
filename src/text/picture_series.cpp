#include "text/picture_series.h"

#include "base/bytes.h"
#include "base/fail.h"
#include "wire/records_encoding.h"

namespace freezeframe {

Result<std::string_view> PictureSeries::print(const Picture& picture) {
  const Records& records = *picture.records;
  if (!notation_) {
    bytes_.resize(sizeof(std::uint64_t));
    encode_records(records, bytes_);
    store<std::uint64_t>(bytes_.data(), bytes_.size() - sizeof(std::uint64_t));
    return std::string_view(reinterpret_cast<const char*>(bytes_.data()), bytes_.size());
  }
  const std::shared_ptr<const Dataset> dataset = TRY(reader_.dataset_of(picture, options_));
  if (printer_) printer_->use_labels_of(dataset);
  if (!printer_ || !printer_->covers(records)) {
    printer_.emplace(RecordPrinter::Kind::picture, *notation_, dataset, records.sensor);
  }
  text_.clear();
  TRY(printer_->print_picture(text_, picture.at, records));
  return text_;
}

}  // namespace freezeframe
