// The view with late records: the final view, and the late log as it was at a revision.
#pragma once

#include "query/answers.h"

namespace freezeframe::storage {

// Each takes a query that has a revision, and sources that have the sections for it.
Result<AnswerBody> answer_with_late(Sources& sources, BatchReader& reader,
                                    const PictureQuery& query);
Result<AnswerBody> answer_with_late(Sources& sources, BatchReader& reader, const RangeQuery& query);

// For a query that has doubted rows.
Result<QueryAnswer> find_rivalled(Sources& sources, BatchReader& reader, const PictureQuery& query);

// For a LateQuery that wants sensors.
Result<QueryAnswer> late_notice(Sources& sources, BatchReader& reader, const LateQuery& query);

}  // namespace freezeframe::storage
