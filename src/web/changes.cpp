// The page that gives every record once, in batches that each end with a cursor.
#include "frontend/change_output.h"
#include "web/routes.h"

namespace freezeframe::web {

Result<> serve_changes(Call& call) {
  Query& query = call.query;
  const std::optional<std::string> cursor = query.take("cursor");
  if (cursor && cursor->empty()) return fail(ErrorCode::usage, "the cursor is empty");
  ChangeOptions options{.cursor = cursor.value_or("")};
  options.follow = TRY(query.take_flag("follow"));
  options.with_late = TRY(query.take_flag("with_late"));
  options.partition = TRY(parse_partition(query.take("partition").value_or("0/1")));
  const bool is_long = TRY(query.take_flag("long"));
  std::vector<std::string> ends{"from", "to"};
  std::erase_if(ends, [&](const std::string& name) { return !query.has(name); });
  const Read read = TRY(call.take_read(Shape::endless_rows, ends));
  if (read.notation != Notation::json)
    return fail(ErrorCode::usage, "changes come as JSON, which has room for a cursor");
  for (std::size_t nth = 0; nth < ends.size(); ++nth)
    (ends[nth] == "from" ? options.from : options.to) = read.instants[nth];
  options.read = read.options;
  const std::unique_ptr<ChangeFeed> feed = TRY(ChangeFeed::open(*read.reader, options));
  for (;;) {
    const std::optional<ChangeBatch> batch = TRY(feed->next());
    if (!batch) return {};
    TRY(write_batch(*batch, doubts_in(*batch, *read.reader), read.notation, is_long,
                    std::bind_front(&Response::write, &call.response)));
    TRY(call.response.flush());
  }
}

}  // namespace freezeframe::web
